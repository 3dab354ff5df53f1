# C403, H425 and S402: a rerated home was given a fallback over its new rating

Fixed.

- **Found by** three testers, of the reserve, of the homes and of the API.
- **Symptom.** Loads were rerated to 500 W, and their region's share then grew. They were granted fallbacks of 3,000 to 7,360 W, and shed that much when they were cut off in a dip.
- **Cause.** `nextFallback` went by the credential's rating.
- **Fix.** Fallbacks pass through [the same bound as plans](C404-a-limit-reached-only-some-grants.md). One that is already over a new rating is cut with the home's next plan.
  So the API rightly refuses only a rating under the *credential's* fallback, which some programs keep for good. A tester had suspected that check too.
- **Test.** `shard.TestANewRatingBoundsAHomesFallback`.
- **Cost.** A rerated load has no fallback, since it can take only its whole credential's rating or nothing.

Attacked: on real processes, three runs rerated, suspended and moved homes among dips, faults and changes of contract. No later plan or fallback passed its limit.
