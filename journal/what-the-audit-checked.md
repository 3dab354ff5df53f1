# What the audit checked, and what it found

The claims beside the ten promises, with the results of the audits up to 5a52152.

`scripts/audit` runs as root, and draws new seeds each time. It was written apart from the system and from the checker.
It plays 24 trials on real processes (`internal/sim/audit`), then 100 schedules of each family in virtual time, and then every test at its full depth. In the trials leader after leader falls,
pauses outlast leases, two disks forget a storm that only three nodes heard, homes lie, clocks are wrong, zones are lost, nodes are upgraded, and operators work throughout.

[The journal](audits.md) has each audit's result, and what is [still open](audits.md#open). In [the last](audits.md#the-audit-at-5a52152), at 5a52152, all 24 trials and all the new schedules passed, but **four schedules failed** at the full depth. Each test below passed in it, except `TestSlowSchedules`.
The first time below is from that run, and the other figures are from earlier ones. Some fixes came after it. What needs separate machines was not repeated.

| also promised | checked by | result |
|---|---|---|
| every reachable device is re-armed within 30 s of the last fault | `TestSchedules`; every fault schedule demands full recovery | kept |
| a killed leader lapses nobody, and 97% is reported within 2 s | `TestAKilledLeaderLapsesNobody` | 0.16 to 0.33 s |
| the energy reported is what the homes delivered, to 1% | the same trial | the same to the joule, in 15 MJ |
| load comes back at no more than 2.5% of the contract a second | the same trial | 2.4% |
| availability is a lower bound, and no node's answer is below an earlier one, but in a new revision that gives its cause | the invoicer of `TestSchedules` and `TestAnUpgrade`; `apiserver.TestAvailabilityFallsOnlyInARevisionThatSaysWhy` | kept: 90% to 99.5% of what the devices acknowledged |
| an upgrade loses nothing, though leaders fall during it and two disks are lost after its commit | `TestAnUpgrade` | kept |
| a region borrows at most its cover; its fallbacks are at most 20%, once its homes have heard of a smaller share | every trial, by the borrower's own figure: the API caps a lender's | kept |
| a report is on three disks at the moment that it is called saved, though a leader sends before it syncs | `multiraft.TestWhatIsCalledSavedIsOnThreeDisksAlready` | kept |
| a reading of capacity that waits for slow disks is still true | the incidents `slow-disks` and `stalled-disks` | kept |
| power loss on one, three or five nodes loses nothing saved | `TestPowerLoss`: ext4 drops the unsynced writes | kept |
| a full, failing or stalled disk stops its node with the remedy, and "saved" is not said | `TestABadDisk`, as the third of three | kept |
| slow disks cost time in proportion and lapse nobody, up to 2 s a sync; two of five cost nothing | `virtual.TestSlowDisksCostOnlyTime`, `TestSlowSchedules` | kept with 320 devices, but one schedule [was settled wrongly](bugs/B238-two-activations-settled-in-one-event.md). With 36,000 in one shard and a lease of 60 s, none lapsed at 2 s, but [the wait was 22 s](slow-disks.md) |
| damage is mended or stops the node, and is never served | `TestACorruptDisk`, `archive.TestDamageNeverLeavesAHole` | kept |
| confirmed enrolments, revocations, tokens, rotations, meter posts and closings outlast faults; the audit log has no gap | the clerks of `TestSchedules`, at every node | kept |
| a contract that is confirmed comes into force, shrinking first | `TestContractChanges`; `virtual.TestScenarios/amend` | kept |
| a revision's records are the same bytes from every node, until they are exported and deleted | the accountant of `TestSchedules` | kept |
| a restore takes no version back and locks nobody out; backups and logs hold no secret | `TestARestore` | kept |
| forged and revoked keys and other clusters' nodes are refused; rotation and a tenfold flood lapse nobody | `TestIntruders` | kept |
| bad input is refused with its reason, and changes nothing | `TestIntruders`; `api`, `node` and `cli` tests | kept |
| liars, faulty sensors and homes' old disks harm no other home while nodes fail; clocks that are out by the time between two dips misplace no report | `TestLiars`, `TestWrongClocks` | kept |
| any one zone may be lost | `TestSchedules/zones` | kept |
| after a stolen token, backup or node, the guide's steps arm the fleet within two leases | `TestTheDrillForAStolen…`, which CI runs too | up to 3 s for a token, 10 to 17 s for a node; a lease is 12 s |
| the checker notices a lie | thirteen forgeries of a real history; its own tests; planted bugs | two gaps, closed |

The documents' other claims are checked by `.ci/run`, and stand or fall with it.

| claim | checked by |
|---|---|
| the README's demo; the [operating guide](../docs/guides/deploy.md) and its alerts | the `scenarios` step; `deploy`'s tests, which run their commands |
| cluster time ignores one clock, and a jump of all that the meter contradicts; removed nodes are refused | `mesh` |
| a node or a data folder of another format is refused with the remedy, and the folder is left as it was; `--bind` | `mesh`, `node` |
| a killed leader is replaced within 0.2 s of virtual time, and a split vote is not waited out; seats take turns at snapshots | `multiraft` |
| the census; a cluster comes back from a blackout, or says whom it waits for | `multiraft`, with each safeguard taken out in turn |
| 97% stays deliverable as homes come and go; the median device is at full power in 0.35 s | `virtual.TestScenarios`: `drift`, `power-cut` |
| a cut region is reported as nothing within a lease, falls back, is covered, and gets its share back; a shard that cannot be heard keeps its budget | the same: `partition`, `one-shard` |
| responses that outlast the sustain time end in a ramp, and a release near that time adds no second one | the same: `sustain-ends`, `just-outlasted`, `drained` |
| a second dip is answered; one wild sample trips nothing, and makes no event; an offer is capped at its rating; a battery that is running out is re-armed by slow replies | the fault schedules; `device`; `shard` |
| queues and calls are bounded; a chatty device is limited alone; a late gateway leaves a resend to the gateway asked first; what a tunnel drops is sent again, but not for ever; the storm's constants fit together | `gateway`, `storm`, `mesh`, `multiraft`, `udp` |
| growth, draining and replacing; shards work without the fleet group; droop and hand-back rates | `sim/virtual` |
| [an upgrade](../docs/guides/upgrade.md) rolls through a storm, can be taken back until the commit, and serves homes of both protocols | `sim/virtual`; `scenarios/small/upgrade.yaml` |
| no stored or sent format changes without its number, and the first format's folders and backup still work | the `TestFormat` tests; `scripts/upgrade` |
| [the API](../docs/api.md): roles, reads with no quorum, events, late reports, strays, availability | `api`, `settlement`, `fleet` |
| [the protocol](../docs/protocol.md): its bytes, the device's rules, a gateway's limits | `seal`, `device`, `gateway` |
| [the agent](../docs/agent.md): its faults, the owner's limits, the probe | `agent`, `flash`, `refmeter`; the `field` step |
| decoders take any bytes: packets, frames, log entries, peers' calls, files, API bodies, drivers' answers | the `Fuzz` tests. CI runs only their seeds |
| cores are pure, and no node or agent imports the simulator | the tests in `internal/core` |

Two procedures were followed by hand, and CI does not repeat them as written: [the rehearsal](../docs/guides/deploy.md#rehearsing-on-one-machine), and the JavaScript device's README.

Speed and cost are measurements, in [the benchmarks](../docs/benchmarks.md), which mark the targets that are missed. What [the agent](../docs/agent.md#what-is-verified) says of real equipment is unverified.

**A starved machine keeps no deadline.** In one full-size run whose simulator was 0.59 s behind, 17 devices took up to 1.16 s to act, which
breaks promise 1. On a quiet machine the slowest device of that scenario took 0.71 s. With the nodes' disks stalling, several storms outlasted 30 s, before [slow disks](slow-disks.md) were provided for. See [the reserve](reserve-runs.md#misses) and [floods](earlier-benchmarks.md#onlookers-and-floods).
