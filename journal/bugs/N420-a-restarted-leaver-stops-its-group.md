# N420: a leaver that restarted stopped its group for good

Fixed.

- **Found by** a tester of nodes and disks, on real processes.
- **Symptom.** A zone was lost while a seat of the fleet group was moving. The leaver restarted, when `status` said that it might. The group had three sound disks and no leader, and no decision helped. A power cut in a move, with two nodes staying down, did the same.
- **Cause.** A leaver's last run may have given its vote to the heir, so a restarted one waited for [the move](../seats.md#inheriting) to end. Only the fleet group can end a move, and it needed that leaver.
- **Fix.** The leaver asks the one node that knows (`holdLeaver`, `serveConsent`). The heir consents only while it has not heard of the pass, and its own old votes have expired. The leaver then takes an ordinary census.
  From then on the heir can take the seat only by stopping this new run, or seeing it shut out. If the heir did serve, and has forgotten it, the peers that it served with refuse the leaver, and the census waits for them.
  A group that has a leader still calls the move off.
- **If the heir is down too,** that is a third node. `status` then warns against the restart, and the leaver waits until the heir is declared stopped. Its own disk then counts as lost, since the heir's may be newer. So it needs its pledge, or an accepted loss.
- **Tests.** In `multiraft`, `TestALeaverMayRestartWhileTwoNodesAreDown` and `TestAnyTwoNodesMayBeDeclaredStoppedAfterAPowerCutInAMove` fail without it. `TestALeaverNeverServesBesideItsHeir` fails if the consent is given too freely.
  `TestRandomRestartsInAMoveThatNeverEndsLoseNothing` lets each node hear of the pass in its own time, and rolls the leaver and the heir back.
- **Cost.** One more call between nodes.
- **Designs that lost,** by argument. Calling a move off when two holders go does nothing for a power cut. Letting the leaver in on `decide --stopped` alone loses what the heir saved with the two stopped nodes.
- **Attacked** with 20 power cuts of six real nodes in the middle of moves, after each of which two stayed down and were declared stopped. Every group came back, and no confirmed enrolment was lost.
