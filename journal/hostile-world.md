# A hostile world

**Today** a scenario can have [liars and faulty sensors](../docs/simulator.md#liars-and-faulty-sensors), devices with an old disk, a wrong
meter, any number of wrong clocks, and an operator who asks for too much. Chaos draws them all.

**The problem.** Tens of thousands of drawn schedules had passed, and then a review broke the system with one home, one import or three clocks.
Every schedule had struck only what Raft and leases are built to bear: every device told the truth, the meter was the grid, the operator
was modest, and chaos moved one clock because "cluster time promises to ignore one". The tests had been drawn from the system's own assumptions.

## How a liar is built

| option | |
|---|---|
| random bytes, sealed with a true key | The decoder drops nearly all of them, and is fuzzed already. Not built |
| a separate hostile client | It must follow every change to keys, nonces and resends, or its requests are quietly dropped and it tests nothing. Not built |
| **the shipped device as a cover, whose requests are edited before they are sealed** | When keys and the handshake were replaced, one line of it changed |

None was measured against another. Two tests keep the liars from going soft: one demands that the shard answers most of their requests,
and one that some strategy lies in every field, so that a new field needs a new lie.

A liar delivers nothing, which is the worst that it can do. One that keeps within every bound cannot be told from an honest home, so a
region may end a run short by its liars' ratings, as promise 8 allows. Whether the waits count is judged without that allowance.

Three liars in four tell the truth until time zero. Most lies need a true grant to inflate, freeze or hold.

Honest devices pay one addition and one branch for each reading. `BenchmarkReadings` could not show it on a shared machine: 121 ns with them, and 107 and 138 without.

## What it found

| where | what |
|---|---|
| the device | [a checkpoint lacked its last second](bugs.md#a-checkpoint-lacked-its-last-second) (seed 1173); a vague time was kept only in memory, so a reboot left a report unplaced (1287); a second dip soon after a hand-back kept a stale baseline (`small/books.yaml`) |
| settlement | [slow replies shifted an event's series](bugs.md#slow-replies-shifted-an-events-series) (4092); [an undated report fitted a later dip](bugs.md#an-undated-report-fitted-a-dip-that-came-after-it) (6093) |
| the checker | it counted up to a liar's report number, 2^53; and it raised false alarms at a report that was renumbered (1004), a second rollback (1126) and a sensor that never releases (1127, 5008) |

In seed 6026 a battery was settled for 8,253 J of 6,842: [its household's load had grown by just as much as a command](bugs.md#a-household-took-just-as-much-as-a-command-on-its-way).

## At full size

`hostile.yaml` was played beside a copy with no liars. Every run kept every promise, and every storm finished.

| run | the honest homes' least reserve: fleet, worst region | p99 wait in each storm | the simulator's lag | nodes' CPU |
|---|---|---|---|---|
| 240,000 devices, liars, at d940a76 | 100.6%, 99.9% | 8.3 s, 8.4 s | 0.36 s | 561 s |
| the same, no liars | 100.6%, 99.7% | 18.3 s, 6.8 s | 0.78 s | 340 s |
| 240,000 devices, liars, at 5b99219 | 100.7%, 99.7% | 11.9 s, 8.8 s | 0.57 s | 633 s |
| 24,000 in virtual time, liars, at 5b99219 | 100.3%, 99.3% | 2.64 s, 2.47 s | | |
| the same, no liars | 100.6%, 99.4% | 2.61 s, 2.35 s | | |

**That liars add under 10% to the wait is not shown at full size.** Nodes and simulator shared twelve cores with other work, and the first pair differs by -55% and +24%.
In virtual time they add 1% and 5%, but there CPU is free, and the real nodes used 65% more of it over the run with liars. That needs a quiet machine.

## Do the tests notice?

Some of the review's bugs got tests that use what the fix added, and so cannot be run on the old code. For those we put each bug back by hand, in a line or two. Every test below then failed.

| the bug that was put back | test |
|---|---|
| a group keeps the highest time that it has seen | `shard.TestEnrolmentAndRevocationAreDatedTruly`, `fleet.TestASaleMadeByAWrongClockIsDatedTruly` |
| no report's date is corrected for a step of the clocks | `virtual.TestReportsArePlacedWhateverTheClocksDo` |
| an undated report fits no event | `settlement.TestPlacing` |
| a date that is carried for a month gains no doubt | `device.TestAMonthOfflineLeavesAnHonestDate` |
| every number up to the highest counts as saved | `device.TestAnOldOrBlankDiskRecoversByItself`, `TestTheTrueDeviceOutlivesAForgedRequest` |
| a device drops its 65th report | `device.TestYearsOffLineCostDetailButNoReport` |
| a stuck sensor is never found out | `shard.TestNoHomeHoldsUpAChangeOfContract` |
| a plan that was never granted is believed | `shard.TestOnlyWhatWasGrantedIsBelieved` |
| a report is not cut to the rating | `shard.TestAReportIsCutToTheRating` |
| there is no quota | `shard.TestReportsBeyondTheBoundsAreNotYetSaved` |
| a restore waits out the longest lease that there has been | `shard.TestARestoreDoesNotWaitOutALeaseOfLongAgo` |

## Wrong guesses

- The meddler's first run passed, and tested nothing. Virtual time begins in 2000, the API takes no earlier date, and so every old recording was
  refused. Runs now begin in 2030, and a test demands that each kind of request was taken.
- The meddler first waited for each answer. A year of strays takes two reads for each day, over 5 s in all, and held up the rest. Its requests now overlap, which is harsher too.
- We expected to plant "a plan that was never granted is believed", and see one forged watt starve a droop region again. In four variations it
  cost at most 1% and broke no check, probably because the planner now guards the same ground. It is not among the planted bugs; `shard`'s own tests cover it.
