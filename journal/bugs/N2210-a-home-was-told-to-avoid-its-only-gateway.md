# N2210: after four moves, a home passed over the only gateway that it could reach

- **Status.** Mended for a reply that follows the first moves. A home that misses them all is as slow as [before](../addresses.md).
- **Found by** `TestANodeFindsPeersThatHaveAllMoved`, under order 1. Orders 2 to 10 passed.
- **Symptom.** One home of 120 was without a lease for 0.86 s. No promise was broken.
- **Cause.** Nodes 2 and 3 moved at 14.9 s, and nodes 4 and 5 at 19.0 s. Node 4 answered the home at 15.27 s, and knew of the first two moves. But that reply had no signpost: three of the five nodes had reached a moved peer by a detour, and found its new address only at 17.1 to 17.2 s, so three could not sign.
  The moved nodes were up, so `avoid` named only node 1, which shares node 4's site. The home's next request began at 17.76 s, and went to nodes 2, 4 (0.13 s before it stopped), 5, 3, 2, 5, 4, 2, 5, 3 and at last 1, after 10 s.
- **Wrong guess.** We suspected the new pacing and the answering of resends, since the test had passed before them. The trace shows neither at work: the home was told the usual 300 ms. We did not look for the commit that shifted the timing.
- **Fix.** A node that has moved, and is on no signpost yet, is down as far as a home is concerned. A gateway now names such nodes in `avoid`, ahead of the others. That needs no signature, since a gateway could always name any two.
- **Test.** With the fix, the test passes under orders 1 to 30. `balance.TestHomesAvoidNodesThatAreAstrayBeforeOneThatOnlySharesASite` checks the choice.
- **Cost.** One atomic load for each batch of replies. Nothing else changes unless a node has moved: under order 1, `TestClockSchedules/37`, `TestSiteSchedules/5100007` and `TestHarshSchedules/10` keep the hashes of their histories.

## What is left

A gateway notices a move up to 0.2 s after it has found the node. A home whose last reply came before that can still take eleven sends, if four nodes move before it next gets through.

The reason is in the device. Its first four resends skip the gateways to avoid, and so repeat a silent one. The next round starts afresh, and the skipped gateway may be its last.
[`avoided-last.patch`](../../experiments/variants/avoided-last.patch) gives the skipped gateways the turns that are left over, so that five sends reach all five, or six after a try to leave.
By itself it also passes orders 1 to 10. It is not taken, because it changes the resends in other outages: the histories of the last two schedules above change, though both pass.
Its effect on a storm with a lost site has not been measured, and there it would send a resend to a dead node. Measure that, and play the kept schedules, before taking it.

We did not try ending a detour as soon as a new hint comes. That should bring the signpost about 2 s sooner.
