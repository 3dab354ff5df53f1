# A seventh reading

The reader wrote none of what is judged here, but for the three fixes. "Sound" means that reading found nothing, unless a run is named.

## Four mechanisms that nobody else had attacked

Three gave a wrong answer. Each of those tests failed before its fix.

| mechanism | attack | result |
|---|---|---|
| [orders](orders.md) | Three tokens suspend and resume homes on nine nodes. The leader is paused, deafened and rolled back, a shard loses its majority, and a token is revoked (`TestTheRosterFollowsTheAuditLogThroughFaults`) | The roster is the audit log's, in 12 seeds of 12 |
| | A revocation reaches three of its shard's disks, whose loss is then accepted (`TestAShardsAcceptedLossUndoesNoRevocationInSilence`) | **The device was back, with no warning** |
| [the record of availability](availability-record.md) | Floors, declarations, disownings and reads at random, against the truth minute by minute (`TestTheRecordNeverOverstatesWhateverIsCorrected`) | Nothing in 60,000 draws. It has one shard, and corrects no clock |
| | A disowning after the shard's own bound has fallen to nothing (`TestADisowningIsNoticedThoughTheShardsOwnBoundIsNothing`) | **100 W were still billed, where the truth was 0** |
| [forgotten time](forgotten-time.md) | Sales, backups, restores, losses and declarations in any order (`TestNoShareIsStatedAsKnownUnlessItWasSold`) | **1,100 W were stated as known, where 800 W were sold,** at the 36th draw. With the fix, 3,000 pass |
| [answering after a restart](answering-after-a-restart.md) | Every read in the API's description, on an old disk, by a token and by the authority (`TestNoReadOfAnOldDiskIsAnsweredButWhyItWaits`) | All are refused, but those that its page names |
| | A revoked token is tried at four nodes, while the only disk that knows comes back (`TestARevokedTokenIsNotHonouredAtTheMomentOfCatchingUp`) | Never honoured |

### A shard's loss forgot a revocation

Only a loss in the fleet group made the roster unconfirmed. With five nodes every group has the same disks, so the gap shows with more.

| option | |
|---|---|
| Deliver the revocations again | The fleet group would have to keep them all. Not built |
| Doubt the roster at every new epoch | An outvoted leader loses no entry, but would then need the authority |
| **Doubt it at a shard's accepted loss, unless the same decision already has** | Chosen. `prearm device confirm` then repeats the revocations, as after a restore |

The device is served until the operator confirms, as after a restore.

### The record missed a disowning

A shard told of a disowning only if its own bound lost something by it. Late news of static can take that bound to nothing, while the record keeps an earlier one.
That needs a short droop time beside a long and restless static one, so the random test never met it. We found it by reading.

Our first fix told of every disowning in a span. That changed the basis of a half hour from before the device was enrolled, and `TestAvailabilityLeavesOutDisownedDevices` failed. A shard now also tells of one wherever static has cut its bound.

### One setting vouched for two gaps

After a restore, the contract is in doubt until it is set. If a second gap came first, and the same contract was then set, the time between the gaps counted as known. But the second gap can hide the setting that had corrected it.
That time is now assumed. The cost is a longer declaration for an operator who restores twice without setting the contract.

### Two of our tests had no teeth

| planted bug | why the test passed | now |
|---|---|---|
| A receipt is logged though delivery failed | Later orders hid the lost one. Then a paused link delivered it late. Then no order happened to be on its way | It stops the shard as an order is audited, and fails in 2 seeds of 4 |
| A peer's newer config is not waited for | In virtual time a node saves a config in the instant that it hears of it. Two older tests of old disks passed too | Saving takes 300 ms, and three nodes honour the token |
| `tokens` is served early | | It failed at once |

### Seen by reading, and left

- Booking or cancelling a block counts as setting the contract after a restore. The forgotten time then ends there, even if the standing contract is corrected later. [The guide](../docs/guides/backup.md#after-a-restore) says to set it first.
- The record compares a date with the last one that it holds. So many corrections of under a second each, with a read after each, would begin no revision.
- We guessed that a forgotten widening could make a restore wait too short a lease. No widening changes the lease.

## Two limits of 10 s stay

[The sixth reading](sixth-reading.md#longer-waits-and-two-limits-of-10-s) showed that lost packets let a thief keep a home past `ReturnTimeout`.

| option | |
|---|---|
| Allow 16 s in place of 10 | By that table it covers one more lost packet. No limit covers them all |
| Keep the room until each home is heard | One dead home would hold its rating for good |
| **Say what the limit covers** | Chosen: in the code, the guide and the known issues. The gap is still there |

`frozenInCalm` errs on the safe side. A late request keeps a sound response counted, and a longer allowance could drop a false one.

## Changes

| commit | change | verdict |
|---|---|---|
| def1937a | the checker demands no report of a raise that is on its way | Sound. Four more doctored histories still fail: a raise of one watt, one late home among 99, a call inside an excused one, and a report before the acknowledgement |
| b62fa5df | a month's totals, and resumptions in the audit log | Sound. A region that is left out of the totals would pass |
| b09200b8 | each share is in a contract | Sound. A stale share passes, as its line says |
| 60f6f678 | risen heaters keep promise 1 | Sound. It only adds a demand |
| 47d04afb, 5b9443ae | `share_w` under a proposal; no rate on under three trains | Sound, as the sixth reading found |
| 258d53ec | the second checker's own rule for the reserve | Sound. It only adds a rule. It gives 3.5 s for any fault of a node, and not only for its loss |
| f778f1e2 | O50's test | Sound, but narrower. The old test demanded another id, and the new one another key and a higher serial. That needs the homes to be back, which the guide demands |
| 12102332 | the checker gives a change time to sync on slow disks | **A hole.** Nodes that were down one after another, over 16 s, passed for a lost majority. A change that five sound nodes took 10 s late was excused |
| 2018f14c | mends that | Sound. Our doctored history is among its tests |
| eb413946, 62e05c57 | the promise check: a lost suspension's resumption; line 141 | Sound |
| 8d581f2e | no wait for a repaid loan | Sound. The lender's summary is stamped during the call |
| 40c5bde9 | a false step counts where it rises | Sound. A snapshot has the level whenever an account does |
| 2ecce1de | many unplaced records need a reason | Sound |
| 6b859c0c, 3c9f652f | a faulty sensor's error places its other reports; one way to cut spans | Sound. A correction only adds options |
| 4ab94640, c2f522da, 9b6c2eea | resends, slack and elections on full links | Safe. A home that has never held a plan can wait 15 s, so after a cut one lost packet can use up the 30 s. We did not play that |
| 33e2017a, fd6516ac | routes are built when first called; quicker tests | Sound |
| 96483695 | batteries give way to a load that holds a loan | Sound. It only lowers shares, but aims at just 97% |
| 4ddd7c0a | homes at rest have room to turn in a swap | Sound. It only withholds turns. That commit has no test |
| 59e98ac5, d6559854, d8139e8a | a battery's least lag; the key of strays; one description of the API | Sound |
| 353f4d6f, c63c2ebc | a survey waits for a node behind a full link | Safe. One node that is heard and does not answer can hold up each survey for 5 s |
