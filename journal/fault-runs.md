# The runs of fault schedules

**Today** `.ci/run` plays 20 seeds of each family of schedules in virtual time, and the seeds that once found a bug. [The audit](audits.md) plays more, and new ones.
[Testing](../TESTING.md) says how. This page keeps the larger sweeps that were made by hand. All are from older commits, when the schedules were gentler and the checker
[less strict](checker.md#what-the-checker-let-through), so they show little about the present code.

## Sweeps of seeds

At b2fccb9, before chaos drew [the hostile world](hostile-world.md), each of these new seeds was played once:

| runs | seeds | count | failed |
|---|---|---|---|
| virtual time, 320 devices | 230,001 to 234,000 | 4,000 | none |
| virtual time, harsh | 230,001 to 230,600 | 600 | none |
| virtual time, slow | 230,001 to 230,600 | 600 | none |
| real processes, 4,000 devices, on a real disk | 4,001 to 4,060 | 60 | none |

The ordinary and harsh schedules played 24,774 faults, saved 2.2 million reports, and killed 4,568 nodes in the middle of a write. All of `.ci/run` passed at the same commit,
and so did the replica's long tests: 3,000 random schedules, and every safeguard. A run may pass though deliverable power fell to nothing, if a majority was away while leases ended or homes rebooted.

These came earlier, while the code was changing:

| runs | seeds | failed | of which bugs in the product |
|---|---|---|---|
| virtual time, 320 devices | 1 to 12,325 | 7 | none: six were the checker's mistakes, and one the harness's |
| virtual time, harsh | 1 to 1,315 | 3 | two bugs: a fallback cancelled in mid-event (two seeds), and a loan not given back |
| real processes, 4,000 devices | 1 to 103 | none | |
| virtual time, at 73b3ed6 | 100,001 to 115,472, and 960 harsh | none | |
| real processes, at 73b3ed6 and 7463824 | 1,001 to 1,100; 2,001 to 2,100 | none | |
| virtual time, at 6524531 | 200,001 to 208,000, and 1,000 each harsh and slow | 1 | one: a back-off that left too few tries (203441) |
| virtual time, at 7463824 and ae11c13 | 210,001 to 218,000, and as many harsh and slow as above | 1 | none: the checker's mistake (217671) |
| virtual time and real processes, at 63a5baf | 220,001 to 228,000, and 1,000 each harsh and slow; 3,001 to 3,100 | none | |

## On separate machines

`scenarios/machines-faults.yaml` has eight storms of 60,000 devices, and a fault 0.2 to 0.7 s into each. It was played by
[the procedure for many machines](../internal/sim/multihost/README.md#on-many-machines) on five virtual machines of two cores, with an MTU of 1500 and
disks held to 1,500 operations a second, so that a sync is slow. A loss of power there drops every write that was not synced: a file
that was appended to without syncing came back empty each time. Partitions were made in the network, and clocks set with `date -s`.

| fault | p99 of the wait, no delay | on a home network |
|---|---|---|
| one node loses power for 5 s | 1.5 s | 1.6 s |
| three do | 8.4 s | 9.3 s |
| all five do | 7.3 s | 8.9 s |
| what one node sends to the others is lost, for 10 s | 1.4 s | 2.2 s |
| what they send to one is lost | 1.3 s | 2.0 s |
| what three send to two is lost | 1.7 s | 2.8 s |
| one node's clock jumps an hour ahead, and 15 s later back | 1.0 s | 2.2 s |
| one's jumps 25 hours back, and then ahead | 1.1 s | 2.0 s |

In both runs every promise was kept, all 480,000 saved reports were on three disks and settled once, no device lapsed, and the
fleet recovered in full. So it was in two earlier runs, whose faults came up to 2.6 s late and so partly missed their storms.

The test can fail. Built without the log's sync, the cluster was left by the same faults with five empty disks, and `prearm status` said so.

After three or five nodes lost power, the *reported* capacity took 28 to 30 s to be back at 97%, though the next dip came within
that time and what the homes could deliver never fell below their share. That is as [the ledger's clock](lease-arithmetic.md) has it: a leader
that has restarted cannot bound the outage, so it counts each device only after its next check-in. These runs were at 60a899e, before nodes could pace their packets,
and before elections preferred a node that stayed up, which [spares that wait](slow-disks.md) unless all five restart.

## The runs of the reserve

The first table of [the reserve](reserve-runs.md) is from e67514e. The others are: `handover` at 01012fc; `handover-long` at e43f4aa; `handover-quarter` at e43f4aa; `handover-scarce` at 3cb5d2e; `handover-two` at 01012fc; `handover-in-event` at 01012fc; `handover-droop` at 6164f37; `handover-dip` at 78b898b; `long-event` at 5e57faa; `gb-2019` at 01012fc; `nordic` at 6164f37; `gb-ordinary` at 6164f37; `restart` at 5e57faa; the second `restart` at 01012fc; `restart` at 6164f37; `restart-late` at 3cb5d2e.
