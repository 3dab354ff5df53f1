# C630: a droop share that shrinks in a dip is reported far short

Fixed. A tester of [V8](V8-a-regions-limit-was-a-sum.md)'s fix found it, and that fix caused it.

- **Symptom.** A share of 300 kW was halved in a shallow dip, with no fault. The region was reported at as little as 52 to 74% of its new share, on real processes. Running responses still covered the share, but the reported capacity goes by plans.
- **Cause.** Responding homes were cut, since the old plans still filled the line. Later in the same round the loads at deeper steps gave theirs up, as promise 5 needs. So both went.
- **Fix.** A responding home now goes by the plans of the other responding homes alone, when it asks whether it is needed. A load that is needed, and finds the line full, waits at the deepest level. Neither is a raise.
- **Test.** `TestADroopShareThatShrinksInADipIsReportedInFull`, now with a fleet of mostly loads too. We also cut shares to 80, 50 and 20% at three depths, in both fleets, and deepened half of those dips. All 18 keep 97%, less one rating. With only the first half of the fix, 12 did not.
- **Cost.** For a check-in or two, the plans make a line with more of its power at the deepest level. Those loads are already off.

We had tried not counting unheard homes as responses that outlast a battery's, which changed little.
