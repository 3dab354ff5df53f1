# N30: one broken link between two leaders stopped every change

- **Status.** Mended.
- **Found by** a tester of the core, on real processes, at ad17c4c.
- **Symptom.** All five nodes ran, and only the link between the fleet group's leader and a shard's leader was down. For as long as that lasted, a confirmed change from droop to static was not ordered,
  so 0.15% of what was sold was armed. Enrolling or suspending a device of that shard failed at every node.
- **Cause.** Leaders are called directly. Both kept a majority, so nothing replaced either.
- **Fix.** Nodes compare their connections in their probes. A leader that has missed a peer for 2 s, while another node reaches more peers and leaders, makes way if a well connected replica could lead.
  If none is elected it serves again, and tries ever less often. Of replicas with equal logs, a well connected one is elected ([`links.go`](../../internal/cluster/multiraft/links.go)).
- **Test.** `multiraft.TestALeaderWithABrokenLinkMakesWayForOneThatEveryNodeReaches` fails without it. `TestALeaderWithABrokenLinkStaysIfNoOtherCouldDoBetter` guards the other side.
- **A test that was replaced.** The last part of `TestAReturningNodeLeavesTheLeaderAlone` demanded the bug: that a leader stays although two nodes cannot hear it, and others can be heard by all.
  It now cuts the same two links for the same 20 s, and three more, so that no node could do better. `TestTwoThatCannotHearTheLeaderDoNotDeposeItButItMakesWay` has the first cut, and demands one election and no more.
- **Run again.** The tester's script, on real processes: static was ordered 4 s after the cut, and every enrolment and suspension was confirmed.
- **Cost.** One election for each group whose leader is at an end of the link. Leaders do not move back. A probe's answer has one more byte. For more faults than two, see [N31](N31-every-node-has-lost-a-link.md).
- **Attacked.** On real processes, three faults still stopped changes: N31. With six nodes and one link down, at the fleet group's leader, a dip was settled through both ends, and a backup, a drain and a removal were done.
  If `prearm cluster drain` asks a node at one end of the link while the other end holds seats, it went on waiting for those: [N35](N35-drain-waited-beside-a-broken-link.md). The replaced test has [a verdict](checker.md#n30s-test).
