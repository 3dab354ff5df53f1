# A candidate with a slow disk spoilt its own election

- **Status.** Fixed.
- **Found by** `virtual.TestAnAilingNodeCostsLittleMoreThanADeadOne`, at 997026c2, under 1 of 12 orders: a p99 of 4.5 s, against 2.0 with a kill.
- **Cause.** The tally called the election won at two votes and the candidate's own, and stopped asking. But the library counts its own vote only once that is on disk, which took a second.
  By then the candidate had campaigned again, twice. In the other orders a third vote came just in time, and the library needed no more.
- **Fix.** Such a candidate leaves its own vote out of the tally for the first 100 ms. (`multiraft.TestACandidateWithASlowDiskIsElectedByThreeOthers` took 2.2 s without that.)
- **Not chosen.** Leaving it out for good would stop a group in which the third voter is still taking its census.
