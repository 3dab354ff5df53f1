# S57: a share seemed to be raised beside a thief's plans

- **Status.** Mended. The fault was the checker's: in the play that was traced, the cluster had raised nothing.
- **Found by** CI, in virtual time, at 6f70780.
- **Symptom.** 3 to 4 s after a stolen node was replaced, the checker said that the cluster had raised one home's share, though its region's plans with the thief's were over the limit: 83 kW for 81 in one play, and 60 for 49 in another.
  `virtual.TestAStolenNodeIsShutOutWithNoHomeTouched` failed so about once in a hundred plays.
- **Cause.** A battery was still giving 47 W under its plan from the first dip when the second began. Its lease had ended, so it began its fallback, a line of 58 W that asked for less at 49.6 Hz. As the protocol says, it went on giving the 47 W, and stated them as `holding`.
  The cluster granted it 47 W, which adds nothing. But at the release the checker took the old response for over, since 47 W is under the fallback's 58. So it counted too little in force, and took the grant for a raise from nothing.
  That needs an old share between what the fallback asks and its whole watts, and a grant to that home before the thief's plans are gone.
- **How it was traced.** No fixed order failed, of 132. So each request's claim was compared with what the checker had in force, in 81 free plays. They differed for two homes, both in this way, and one of those plays failed with the 83 kW. The play with 60 kW was not kept.
- **Fix.** A response stays in force beside a fallback's line for as long as the home asks for exactly its watts. The fault test and the cluster are unchanged. [The change to the checker](checker.md#s57) counts more in force, never less.
- **Tests.** In `check.TestDoctoredHistories`, "it grants what a home is still giving from an earlier dip" fails without the fix, with this symptom. So does "however often the home's power is recorded", an overshoot that the checker missed.
  A grant of one watt more still fails, and so does one to a home that gives only what its fallback asks.
- **Run again.** The fault test passed 134 free plays of 134. Four of them had such a home, and no claim differed from what the checker had in force.
- **Cost.** None in the system. If the owner's limits cut such a response to less than its fallback's watts, the checker still takes it for over.
