# C1390: a silent home's share is not replaced if nobody can tell that it has come to rest

Open. It is what the fix for [C1200](C1200-a-silent-share-is-lost-in-a-rest.md) leaves.

- **Found by** that fix's author, in virtual time.
- **Symptom.** After a touch of 49.88 Hz, frequency rests at 49.915 Hz. Homes that are cut off fall back as their leases end, and nobody gets their shares of FCR-D. The shortfall is reported.
  It ends once most homes have read nothing under 49.92 Hz for 20 s, which with 5 mHz of noise takes about 49.93 Hz. It also ends with calm, or after the sustain time and 75 s.
- **Cause.** The silent home's sensor may read 20 mHz under the others'. Within that margin of the trigger, its response may have ended or may be running, and the cluster sees the same either way.
  Giving its room away could pass 105% (promise 5), so the ledger waits.
- **The same wait** holds for a home that fell silent while it responded by a step, which stays off after its third shedding, or by a line that eases.
  It holds for every home if about a third of those that are heard state no rest, as released agents do not.
  It also holds while frequency touches the trigger again within about 25 s each time. With a touch every 5 to 9 s, and the last 27 s before it, a dip on real processes got 3,773 W of 8,000.
- **Tried.** C1200's fix, which covers the other rests. A smaller margin would narrow this case, but calm rests on the same 20 mHz.
- **Test.** `virtual.TestSilentHomesAreReplacedThoughALineRestsNearItsTrigger`, marked.
