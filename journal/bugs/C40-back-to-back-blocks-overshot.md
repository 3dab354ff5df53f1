# Blocks that followed each other were overshot while the fleet group was away

- **Status.** Mended.
- **Found by.** A tester of the fix of [C2](C2-no-block-without-the-fleet-group.md), on real processes.
- **Symptom.** One block halved the north, and the next halved the south instead. The north went straight back up, to 210% of its old share, before the south had shrunk. So the plans kept to neither contract.
- **Cause.** A node took the lesser of the fleet group's last order and the contract that was due. It forgot the block that its shards had just come down to. The fleet group did the same when it came back.
- **Fix.** Both take the least of every contract that the fleet group has missed (`fleet.Config.begin`). A share goes back up only once a contract has room for the whole of the last order. A new schedule first takes that step by the old one, since it may drop those blocks.
- **Tests.** `fleet.TestNoShareGoesBackUpWhileAnotherMustShrink` fails without the fix.
- **Run again.** With ten node processes, three of them killed, the case keeps promise 5. So did the old code with none killed. No scenario can book such blocks, so they were booked through the API, and the history was told of them.
- **Cost.** The north stays at its smaller share until the fleet group is back, or a contract has room for the last order again. That is the open part of C2, and the shortfall is shown.
- **Attacked.** By its author: on real processes, three blocks followed each other, with a dip across a turn to droop, and the fleet group came back just after the third began. Every promise was kept.
  Then by another tester, with ten node processes: three blocks followed each other, a region was cut off across each turn, and three nodes were dead until the third block was under way. Every promise was kept.
  With the meter an hour behind, the fix did nothing: that is [C50](C50-blocks-overshot-while-clocks-disagree.md).
