# L3555, K3008: FCR-N's log lost what homes had dated by a dead leader

- **Status.** Mended
- **Found by** testers at full size and of an aggregator's work, on real processes.
- **Symptom.** A site died 1.4 s before a sale of 115 s ended. The log had 34 s of gaps, and the score said `strayed`. The fleet was paid for 92.5% of the sale. One killed node left gaps of 13 to 64 s.
- **Cause of the gaps.** A home dates its seconds by the last leader that answered it. The next leader closed that era's minutes at once, and dropped every trace of it, though it told the home that it had them.
- **The pay was not lost with the leader.** We played it with 350 homes in virtual time. The region whose leader died was paid 1,366 Wh of 1,437, and 1,370 with no death in the sale.
  No plan may be armed before its sale (promise 5), so homes take it up as they check in, over as much as 25 s. The batteries truly hold that much less, and it is a large part only of so short a sale.
  The checker said "held throughout" because it allows 30 s for that. The guide now says it.
- **Fix.** An earlier era's minutes stay open, and take its traces, if monotonic clocks were read all the time since. Each era's part of a second is dated by its own clock, and the parts are added when the log is read.
  One mark for each home, carried across the eras, still counts each of its seconds once (promise 8). The pause between two leaders is a gap only if the floor fell in it, or if its length is in doubt by over a second.
- **The same mistake elsewhere.** A step of the cluster's clock lost the traces too. If the clock went back as the leader changed, some of the pause was logged as "nothing armed", with no mark.
  A home skipped a second if the new leader's clock had just passed it, which is a gap in a region of under 34 homes.
- **What lost.** Giving the old seconds the new leader's time. That is simpler, but nothing in the shard knows how the two clocks stood to better than the length of the election.
- **Tests.** `quarters/leaders_test.go`, `device.TestANewLeadersClockLeavesNoGapInTheTrace`, and `virtual.TestPayAndTheLogOfFCRNOutlastTheirLeaders`. That had 41 s of gaps, and now has at most 1 s in 20 orders.
- **Cost.** Up to 24 more open minutes in a shard, which is 48 kB. Adding a trace of 25 s takes 548 ns, for 518. No layout changed. After all nodes have rebooted together, the old traces are still dropped, and leave a gap.
