# N6: three disks that had been given up waited for each other

- **Status.** Mended. Found by the review of 4872d94.
- **Symptom.** Three such disks that came back together were never emptied, and the cluster stayed down. And two nodes that gave up the other three could not go on, but condemned those disks.
- **Cause.** A seat is emptied only once three others hold its entries. That suits one whose state is wrong, but a log that was given up is a copy of nothing.
- **Fix.** Such a seat is emptied once two others hold entries from after the loss. One is enough if the operator accepts the loss again (`multiraft/loss.go`, `isConfirmed`). No loss is accepted unless three seats answer.
- **Tests.** `multiraft.TestThreeDisksThatWereGivenUpAreEmptiedWhenTheyComeBackTogether` and `TestALossThatTwoNodesCannotActOnCondemnsNoDisk` fail without the fix.
- **Run again.** The review's two tests pass, and so does its variant with a dead node. That variant's control does not: three *empty* folders, one good disk and a dead node.
  An empty node takes no fleet config from one peer, [on purpose](N2-different-configs-never-recover.md), so a lone disk needs `prearm recover`. The guide now says so.
- **Cost.** Two nodes that lie inside Raft can have the others emptied, where it took three. With one good disk the operator gives the decision twice.
- **What failed.** The review's trial fix counted what peers had applied, and always needed two, so it waited for a dead node.
- **Attacked.** On real nodes, three disks that had been given up came back together. They were emptied, and the cluster then waited, since three disks were again lost. A second `--accept-loss` made it whole at once, with what had been confirmed since the first. So the operator decides twice even with two good disks.
