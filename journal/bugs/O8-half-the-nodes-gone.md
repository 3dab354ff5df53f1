# O8: with half of the nodes gone, none could be replaced

- **Status.** Mended. Found by the review of 4872d94.
- **Symptom.** Six nodes lost a zone of three. Every group had a quorum, but `cluster replace`, `add` and `remove` said that no majority confirmed the directory.
- **Cause.** The authority counted all the nodes of the directory, since it could not tell which were up to date.
- **Fix.** It counts three nodes that have a seat in the fleet group, and have just caught up with its leader: `GET /v1/keys?confirmed=true`. A node that is out of date cannot give that answer, and whenever the group has a quorum three can.
- **Tests.** `apiserver.TestNodesCanBeChangedWhileEveryGroupHasAQuorum` fails without the fix. `TestTheAuthorityBelievesNoNodesThatAreOutOfDate` is a guard.
- **Run again.** Six real nodes lose a zone, and one of its nodes is replaced. The review's test and its guard pass.
- **Cost.** Each confirmation is a commit, which must end within 5 s; that was not tried on slow disks. With over five nodes, a thief that lies inside Raft needs two of the fleet group's seats cut off with it, where it needed half of all nodes.
- **What failed.** The review's trial fix took any three nodes' word, so a thief and two that were out of date got a directory signed.
- **Attacked.** The review's script passes on six real nodes. The rest was only read.
