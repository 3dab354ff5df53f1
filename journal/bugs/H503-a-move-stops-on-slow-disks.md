# H503: a move stops while disks take 1.8 s a sync, and strands its homes

Open. No time yet.

- **Found by** a tester of the core under load and faults.
- **Symptom.** The disks slowed just as ten homes were released. Nobody answered six of them for 170 s, and their leases lapsed. Every group had a leader. The move ended once the disks were quick. At 1.2 s it did not show.
- **Cause,** as read. `sight`, in `fleetserver/moves.go`, gives the shards a fixed 2 s for a read that needs a commit. Other reads wait while the group has a quorum.
- **Test.** `apiserver.TestAMoveEndsOnSlowDisks` is expected to fail.
