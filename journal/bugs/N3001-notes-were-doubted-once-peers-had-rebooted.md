# N3001: a crashed node never trusted its notes once its peers had rebooted

- **Status.** Mended
- **Found by** a tester, on five real nodes.
- **Symptom.** Two nodes were down, a third crashed, and a fourth was rebooted meanwhile. No group had a leader 40 s later, and every lease lapsed.
- **Cause.** [Notes](../notes.md) in memory count once two peers' clocks stand as they did. A reboot gives a peer a new monotonic clock, which was never compared.
- **Fix.** The file also has each peer's wall clock, against this machine's monotonic one. A peer that has rebooted vouches if that still stands within a second.
- **Tests.** `locker.TestPeersThatHaveRebootedVouchByTheirWallClocks`, which also puts the machine back to a snapshot.
- **Cost.** The file has room for nine peers' clocks, and had ten. A snapshot would pass if two peers had rebooted, and both their wall clocks had been set back by just the time that it lost. A peer that comes back with a wrong wall clock vouches once that is right.
- **What lost.** Handing readings over with the notes. That helps no peer that crashed or lost power.
