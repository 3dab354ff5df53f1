# Bugs that fault tests found

**Today** each new bug gets [a page of its own](bugs/README.md). This page has the earlier ones, in the product or the simulator, that a fault test, a drill or a review found: how each showed, its cause, the fix, and the test that keeps it out.
Each entry describes the code as it was at the time. Failures that are still not explained are in [the audits](audits.md), and the checker's own mistakes are in [its page](checker.md).

## A node restarted on a full disk hung, and ignored signals

- **Symptom.** The node had stopped properly when its disk filled. Started again, it logged nothing, used a whole core, and outlived SIGTERM.
- **Found** by giving a real node a 3 MB tmpfs as its data folder, under 60,000 devices. The tests with injected faults had filled
  the disk only under a running node.
- **Cause.** Pebble flushes what it recovers before `Open` returns, and retries a failed flush for ever. The archive had noted the
  failure, but its caller was still inside `Open`.
- **Fix.** `archive.Open` returns at the first failure.
- **Kept out by** `TestOpeningOnAFullDiskFailsAndLosesNothing`, which hangs without the fix.

## A full disk crashed the node inside Pebble

- **Symptom.** `fatal error: sync: unlock of unlocked mutex`, and no word about the disk.
- **Found by** failing every write with ENOSPC while blocks of history were put without a sync.
- **Cause.** Pebble panics when it cannot close its write-ahead log or start the next, with its lock in a state that defeats `recover`.
- **Fix.** Those errors are caught below Pebble. The archive breaks for good, and the node stops with the path and the remedy.
- **Test.** `archive.TestAFullDiskUnderUnsyncedWritesIsReported`.

## A log that stopped as a segment filled never took another entry

- **Symptom.** After a restart, every append fails with `segment is sealed`.
- **Found by** reading raft-wal, and confirmed by cutting the power before each write in turn.
- **Cause.** raft-wal seals a full segment with its last append and lists the next one afterwards. Its recovery does not finish that step.
- **Fix.** At start, a sealed last segment is copied into one with room.
- **Test.** `raftstore.TestTheLogSurvivesAPowerCutAtEveryWrite`.

## A healed group could wait 3.8 s for a leader

- **Symptom.** After seven seconds or more with no majority, the next commit usually took 24 ms, and sometimes seconds.
- **Found by** 200 total partitions in virtual time.
- **Cause.** Split votes, after which every candidate sat out the library's timeout of 2 to 4 s.
- **Fix.** The best placed seat stands again after 0.3 s, doubling each time. Our first fix, which only woke a seat from a pre-vote, changed nothing.
- **Test.** `multiraft.TestAGroupLongWithoutAMajoritySoonResumes`.

## A report made in an outage was dated up to 5 s late

- **Symptom.** A device that booted with no network answered a dip on its fallback. When the network returned, its report's crossing was 3 to 5 s late, enough to miss a short event.
- **Found** by the agent's test of that story in virtual time, in three runs of five. It now tries twenty lengths of outage, of which thirteen failed.
- **Cause.** The first reply answered a resend of a request up to 10 s old. The device took the cluster's time as the middle of that "round trip", and dated its reports for good.
- **Fix.** With no time yet, a device passes over up to three replies that took more than a second.
- **Kept out by** `TestADip/with_no_network_since_boot` in `internal/agent`.

## A slow sensor's offer flickered

- **Symptom.** With readings down to 3 Hz, too few to act within a second, the agent withdrew its offer and made it again after every reading.
- **Found** by `TestTheOfferIsWithdrawn`, which also keeps it out.
- **Cause.** It measured the age of the third-last reading, which is short just after a new one.
- **Fix.** It also measures how long the last three took to come.

## A renewal put off a response's checkpoint

- **Symptom.** Killed 5 s into a response, a battery was settled for 2.9 s of it. Its checkpoints were meant to fall at 1, 2 and 4 s.
- **Found** by `TestFieldOneDipInTwelveHomes`, in two runs of two on two cores.
- **Cause.** Any write started the gap to the next checkpoint afresh, so a renewal at 2.9 s put it off until 5.8 s.
- **Fix.** Checkpoints keep to their own schedule.
- **Kept out by** `TestAnAgentThatEnds`, which tries a renewal in every second of the response.

## A plan of no watts cancelled a fallback in mid-event

- **Symptom.** A water heater on its fallback, with a step at 49.64 Hz, delivered nothing in a dip to 49.45 Hz. That breaks promise 1.
- **Found** by the checker in virtual time: `TestHarshSchedules` 528 and 597, two of the first 625. Each heals a cut just as a dip begins.
- **Cause.** Frozen terms allowed a grant of "the curve now held", and a device with no valid plan holds the curve of no watts. So the answer to
  a request from before the dip passed for a renewal. It arrived between 49.8 Hz and the step, and took the fallback's place.
- **Fix.** An activation on the fallback takes no plan until its release.
- **Kept out by** `TestAPlanOfNoWattsDoesNotCancelAFallbackInMidEvent`, and the two seeds.

## The race detector crashed on a pause of zero

- **Symptom.** `go test -race ./internal/sim/virtual` died of SIGSEGV inside the runtime, under `multiraft.sleep`.
- **Found** by `.ci/run race`, which also keeps it out.
- **Cause.** In Go 1.26.8 a `synctest` bubble's timers share one race context, and a timer that is already due is run by whichever goroutine waits on it. A replica rests after shelving a piece of history for as long as that took, which in virtual time is always zero. Eight goroutines looping on `<-time.After(0)` in a bubble crashed in three runs of three, and on `time.After(1)` in none. The shipped binary was never affected.
- **Fix.** `sleep` makes no timer for a pause of zero.
- **That was the wrong fix.** It took away the commonest case, and luck hid the rest: the race step crashed again, in `timer.unlockAndRun`. A timer need not be *born* due. Any ticker that falls due while its goroutine is busy elsewhere is run in the same way, and Raft's own timers are not ours to change.
- **The second fix** is where the bug is. `.ci/race/overlay` changes two conditions in the runtime, for the race step alone, so that such a timer uses its processor's context. The test beside it has none of our code, and crashed in 50 runs of 50 without the overlay and in none with it. Running on one processor would also have hidden it, but then no two goroutines of these tests would ever run at once.

## Under droop, a loan was never given back

- **Symptom.** A minute after its cut had healed, a region still had only 85% of its share. No promise was broken.
- **Found** by `TestHarshSchedules` 617, once in 69 runs of that seed. A plain cut under droop then showed it once in 60 runs, with the
  borrower at 102% of its own share and still holding 10.6 kW of the loan.
- **Cause,** from reading the code. A borrower returns only what its ceiling does not need at any level. The planner shed shares until the
  total fitted, but a switched load kept its step, so a staircase built for 125% could stay too steep for 100% until the rota moved on.
  A contract that shrinks would have waited in the same way.
- **Fix.** Once the total fits, a load whose step makes the staircase too steep moves down as far as it must. The plain cut then showed it in none of 120 runs.
- **Kept out by** `TestAStepMovesDownWhenTheBudgetShrinks`, and the seed.

## Homes that lost power were replaced 20 s too late

- **Symptom.** A lease after a quarter of the north went dark for good, it could deliver 79% of its share.
- **Found by** `scenarios/power-cut.yaml` in virtual time. In earlier runs the homes always came back within the lease.
- **Cause.** Their room left the ceiling only on word of calm, which was taken to be 20 s old.
- **Fix.** A shard dates such word by the plan that a request names: [lease arithmetic](lease-arithmetic.md).
- **Kept out by** `shard.TestHomesThatLosePowerAreReplacedWithinALease`.

## A late request won back room that had been given away

- **Symptom.** 118,184 W in force against a limit of 118,125 W.
- **Found by** `shard.TestTheBoundsHoldWhateverHappens`, seed 6, as soon as the fix above let room go sooner.
- **Cause.** The ledger believed a request that named a plan which had since expired, and renewed it without looking for room.
- **Fix.** A request cannot raise its account's ceiling.
- **Kept out by** `shard.TestALateRequestDoesNotWinBackRoomThatWasGivenAway`.

## One bad bit left a hole in a node's history, and nothing noticed

- **Symptom.** A node with a spoilt `archive/MANIFEST` started, called itself caught up, and lacked some saved reports. As a leader it
  would have settled them as missing, and handed the hole on to wiped nodes and backups.
- **Found** because `TestACorruptDisk` flipped a bit in each kind of file, and after this one the node ran on. Trying every fifth byte gave the hole.
- **Cause.** Pebble takes damage in its manifest for a torn write, and drops the files listed after it. It then replays its newer log, which
  holds our mark that the shelf is whole. We had relied on a shelf always being an unbroken start of the history.
- **Fix.** The mark also counts the blocks, and a start counts them again. A node that is short stops, and says to empty its folder.
- **Kept out by** `archive.TestDamageNeverLeavesAHole`.

## A gateway let through a burst of 17

- **Symptom.** The rate limit's test counted 33 or 34 refusals of 50, and was changed to accept both.
- **Cause.** A request passed if any credit at all was left, so a millisecond's wait earned a whole one.
- **Fix.** It needs a whole request's credit. `TestAChattyDeviceIsLimited` wants 34 again, and now spaces its packets.

## A simulated host went home at time zero

- **Symptom.** `TestTheOperatingGuideWorks` once waited five minutes for homes that never came. Their host had ended at once, with status 0.
- **Found** under the race detector on a busy machine, and again in 9 of 138 plays of the guide's first steps.
- **Cause.** The host announced time zero before it had stored it, so the goroutine that waits for the end reckoned it from 1970.
- **Fix.** Store, then announce. Nodes and devices had no part in it.
- **Kept out by** `host.TestTimeZeroIsKnownOnceItIsAnnounced`.

## A backup was refused during an election

- **Symptom.** Half a second after a leader was killed, `prearm backup` gave up: "shard-1 has no leader".
- **Found by** the audit's `TestARestore`, seed 2780700, on a very busy machine.
- **Cause.** It looked once at who leads, though the copying itself outlasts elections.
- **Fix.** It gives each shard 3 s to answer. **Kept out by** `apiserver.TestABackupWaitsForAnElection`.

## Simulated homes were settled for 1.8% more than they delivered

- **Symptom.** 15.40 MJ in a statement, and 15.13 MJ from the homes' physics.
- **Found by** the audit. The checker holds a statement to the reports, and nothing held the reports to the truth.
- **Cause.** To save time a host showed a device its equipment only when that changed, so the report drew a ramp from the command to full
  power. That flattered the score for lateness too. A real agent reads at 20 Hz after a command.
- **Fix.** The host also shows it the last two readings before the change; with one, a late lane sometimes missed it. **Kept out by** `judgeEnergy` in the audit.

## An overloaded cluster re-armed almost nobody

- **Symptom.** On nodes of one core, 240,000 devices with no lease had not finished after 13 s, and of 480,000 only 3% had.
- **Found by** `experiments/storms/overload.yaml`, with every seed.
- **Cause and fix.** See [overload](overload.md). **Kept out by** `gateway.TestALateGatewayLeavesAResendToTheGatewayAskedFirst`, now that [copies queue nowhere](resends.md); the threads only by that scenario.

## One wild sample made an event

- **Symptom.** A glitch of 50 ms tripped no device, but opened an event in which all 240,000 records were `missing`.
- **Found by** `scenarios/aftershocks.yaml`. The checker agreed with the books: it too took any touch of 49.8 Hz for an event.
- **Cause and fix.** Only devices filtered their readings. The books now [pass over spikes](settlement.md#wild-samples), and the checker forbids a statement for one.
- **Kept out by** `settlement.TestAWildSampleIsNoEvent` and `virtual.TestAGlitchIsNoEvent`.

## A region borrowed more than a quarter of its share

- **Symptom.** The API showed loans of 27% of a share. A test written for that showed a shard keeping 50%.
- **Found by** the full-size runs in [the reserve](reserve-runs.md), when two shards lent to one at once.
- **Cause.** The 27% was the lenders' view, who had yet to hear that the excess was returned. The 50% needs a change to droop: no line covers
  a static plan, so the borrower took any budget to be needed, even one that had only just arrived.
- **Fix.** A borrower keeps for its ceiling no more than it already had. The API counts a lender's word only up to the limit.
- **Kept out by** `shard.TestABorrowerReturnsAtOnceWhatTwoLendersGiveTooMuch` and `apiserver.TestNoMoreIsPublishedThanARegionMayBorrow`.

## All load came back at once when the sustain time ended

- **Symptom.** A step of the whole contract, on a grid still at 49.6 Hz. **Found by** a dip longer than the sustain time, in virtual time.
- **Cause and fix.** Every plan had the same sustain time. [Now they differ](device.md#when-the-sustain-time-ends).
- **Kept out by** `shard.TestSustainTimesEndInARamp` and `virtual.TestScenarios/sustain-ends`.

## A dip as a cut healed kept the region short for 45 s

- **Symptom.** It could deliver 81% of its share when its 30 s of grace ended. **Found** in virtual time.
- **Cause.** The borrowers cut the shares of loads that were still off, which frees nothing.
- **Fix.** They cut [those that are restored first](loans.md#a-dip-as-the-cut-heals). That halves the time, and a long dip still misses.
- **Kept out by** `virtual.TestScenarios/dip-as-it-heals`.

## A simulated home forgot a response when its power failed

- **Symptom.** It was settled as `missing`, where a real agent is paid up to its last checkpoint. So no fault schedule ever sent the cluster such a report.
- **Cause and fix.** Only the agent wrote checkpoints. Their schedule is now in `device`, for both shells, and the checker holds such a report to its event.
- **Kept out by** `host.TestAnActivationCutShortIsReportedUpToItsCheckpoint`.

## Under droop, a tiny region could not refill

- **Symptom.** A region of 40 devices stayed short with power to spare, once at 54%. **Found by** looking for why `TestScenarios/amend` now and then fails.
- **Cause and fix.** One large step left its batteries no room under the line: [the planner](planner.md#tiny-regions).
- **Kept out by** `shard.TestATinyRegionRefillsUnderDroop`.

## A stale baseline held a battery back in a second dip

- **Symptom.** It delivered 2,524 W of the 2,568 W that it owed and had, which breaks promise 1.
- **Found by** `TestSlowSchedules`, seed 95, in 4 runs of 12. The slow disks had no part in it.
- **Cause.** It had been handed back 3 s before, and the household had since come to need less of it. The baseline stands for 5 s, so the device took that power not to be there.
- **Fix.** A draw over the baseline is the new baseline at once. **Kept out by** the device's transcript `resumed.txt`.

## On slow disks the whole reserve was lost

- **Symptom.** On a saturated disk, trials did not recover, storms did not finish, and capacity read zero. With every sync taking half a second, most leases lapsed.
- **Found by** the audit (seed 3672900), `amend` and `flood`, and at first put down to the machine. Then by giving the virtual cluster's syncs a duration.
- **Cause and fix.** Timeouts that knew nothing of the disk, in gateways, elections and the API: see [slow disks](slow-disks.md).
- **Kept out by** `virtual.TestSlowDisksCostOnlyTime`, `TestSlowSchedules` and `multiraft.TestSlowDisksCostTimeInProportion`.

## On a poor link, the back-off left too few tries

- **Symptom.** One device still waited 32 s after its shard had a leader again. No promise was broken.
- **Found by** `TestFaultSchedules`, seed 203441, in one of 10,000 new schedules. Played 400 times more, that seed failed four times.
- **Cause.** An outage of 12 s had taken the waits to 7 s, which left five or six tries, and the link lost 8% each way. For 200 devices that
  comes to about one such run in a hundred, as found. The history does not record resends, so the cause is inferred from that, and from the cure.
- **Fix.** No wait is over ten times the first, which the cluster names from its own queue: 3 s for the contract, and 7 s as before for a large fleet or paced nodes.
  The seed then failed in none of 1,000 runs. A device that is cut off sends twice as often. With 36,000 devices on disks of 0.5 to 2 s a sync, the extra copies cost nothing that we could measure.
- **Kept out by** the device's transcript `retry.txt`, and that seed.

## A simulated home's meter disagreed with its truth

- **Symptom.** One device of 3,600 reported 8,127 J, and had delivered 7,758 J. No promise was broken.
- **Found by** the audit's `TestAKilledLeaderLapsesNobody`, seed 4035100.
- **Cause.** The simulator's. The saved report shows 2,706 W for a tenth of a second before the equipment obeyed, and that is by how much the household's own
  load had just changed. From the command on, a home's baseline stood still and its truth said "nothing yet", but its meter went on following the household.
- **Fix.** The meter stands still too. The trial and its limit are as they were. A real device would be paid for such a change, as by any measure against a baseline.
- **Kept out by** `home.TestWhatIsDeliveredIsWhatTheMeterShows`.

## Two candidates cost a failover 0.3 s

- **Symptom.** The next commit came 417 ms after a leader was killed, where 200 ms is allowed. No promise was broken.
- **Found by** `multiraft.TestALostLeaderIsSoonReplaced`, once in ten runs of the race step; then in 11 of 50,381 kills.
- **Cause.** Two seats each found themselves the best, and the better one then [sat out its back-off](failover.md).
- **Fix.** It stands again as soon as the canvass shows that it was foiled. The test and its limit are as they were.
- **Kept out by** `TestASplitVoteIsNotWaitedOut` and `TestAWinnerThatALateRivalDeposesCampaignsAgainAtOnce`.

## Three seats cut their logs together

- **Symptom.** With every sync taking 2 s, `TestSlowDisksCostOnlyTime` ended with both regions reported at nothing. No promise was broken.
- **Found by** `.ci/run`, and then in 22 runs of 600. We first blamed the newest change to elections, but it failed as often without that.
- **Cause.** Cutting the log after a snapshot holds up a seat for two syncs. Each seat drew the moment of its snapshot at random, so now and then
  three drew nearly the same. One commit then took three syncs, and no reading of capacity that began in the run's last 5 s was answered before its end.
- **Fix.** The seat's number sets its limit, as it does the size of its segments. The test, unchanged, then passed 297 times of 297. The seats' periods differ, so
  much later, or after a storm has put them all off, three may still meet, at the cost of that one slow commit.
- **Kept out by** `multiraft.TestSeatsTakeTurnsAtSnapshots`.

## One node could replace the fleet config

- **Symptom.** With one stolen identity, a forged fleet config reached every node in a second. Its token worked, was in no audit entry, and could not be revoked.
- **Cause.** A node took any newer fleet config from any peer. Our tests had nodes that crash, and none that lie.
- **Fix.** [Three peers must offer the same one.](access.md#getting-a-fleet-config-to-a-node) Five more cases of believing one peer went with it.
- **Kept out by** `node.TestTwoStolenNodesCannotReplaceTheFleetConfig` and its neighbours.

## An edited backup restored

- **Symptom.** A backup showed the homes' names, and restored with a token that had been added to it.
- **Cause.** It had only checksums. The test flipped bits, as a disk would, and did not mend the checksum, as a thief would.
- **Fix.** [It is encrypted and signed.](backup.md)
- **Kept out by** `node.TestAForgedBackupDoesNotRestore` and `TestABackupShowsNothingWithoutTheAuthority`.

## The audit log could be flushed

- **Symptom.** After 60,000 harmless requests the log began at entry 10,002.
- **Cause.** It was a ring, to keep snapshots small, and no test asked who could turn it.
- **Fix.** [It is a chain in the group's history.](access.md#the-audit-log)
- **Kept out by** `apiserver.TestAFloodOfChangesDoesNotPushOutAThiefsFirst`, which on the old code finds that the log begins at entry 54; `fleet.TestNoFloodPushesAnEntryOutOfTheAuditLogOrSwellsTheSnapshot` and `apiserver.TestTheAuditLogIsWholeOnAWipedNodeAndAcrossPages`.

## After a theft, the cluster broke promises of its own

- **Symptom.** It raised shares beside the thief's plans, and granted a home the same version twice. A home that rebooted lost the reports that the thief had swallowed.
- **Cause.** No ledger counted a plan that it had not granted. Above the limit to which a shard counts, an `ack_only` request made it forget the last version sent. Receipts were only in memory.
- **Fix.** [Doubts](drills.md#plans-that-no-ledger-saw), a stored last version, and [receipts on flash](envelope.md).
- **Missed because** the drill excused those three tallies until a deadline, whoever had broken them.
- **Kept out by** `shard.TestAfterATheft…`, `shard.TestNoVersionIsGrantedTwiceAfterATheft` and `device.TestReportsThatAThiefSaidWereSavedAreSentAgain`.

## Strangers could hold on

- **Symptom.** A web page took the charger's place. A request with no token and no body was still open after 15 s.
- **Cause.** The charger's password was optional, and a page whose name points at the home passes for the same origin; every test set a password.
  Go reads a request's body before it sends a refusal, and only routes that wanted a body had a deadline.
- **Fix.** The listener needs a password or an address, and refuses any origin that is a name. Every request has 10 s until it shows a token.
- **Kept out by** `ocpp.TestNeitherAWebPageNorAnotherAddressCanTakeTheChargersPlace` and `apiserver.TestAStrangersStalledRequestIsHungUpOn`.

## Tokens and the browsers' root were for ever

- **Symptom.** A token never expired, and a browser that trusted our root would believe its holder about any site, until the year 9999.
- **Cause.** We feared wrong clocks, and took "never" as the only safe date. Nothing tested for it, as it was meant.
- **Fix.** [Both expire](access.md), in ways that a wrong clock cannot make last.
- **Kept out by** `apiserver.TestATokenExpiresWithAWarningAndTheAuthorityMakesAnother` and `node.TestTheBrowsersRootServesOnlyTheNodesHostsAndExpires`.

## A checkpoint lacked its last second

- **Symptom.** Homes that lost power in mid-response were settled for 3 s of energy, from a checkpoint that said it was 4 s long.
- **Found by** the `energy` check, in drawn schedules that reboot homes in a dip.
- **Cause.** A checkpoint's duration ran to the moment of writing, but its energy only to the last look at the equipment, up to a second before.
- **Fix.** A checkpoint is measured up to its end, as a finished report is.
- **Missed because** the one test of it allowed the fleet 3.5 to 5 s, and no check compared a record with the home's physics.
- **Kept out by** `device.TestACheckpointHoldsTheEnergyOfItsWholeDuration`, which failed before.

## A clock that was wrong for two seconds was wrong for ever

- **Symptom.** Three clocks were a day fast for 2 s. Every later record was `missing`, blocks never began, availability was zero, and nothing warned. A restart did not cure it.
- **Cause.** The mesh, each shard and the fleet group kept the highest time that they had seen. When all clocks stepped back instead, time ran at half speed, and dated a dip outside its event.
- **Fix.** [Cluster time](cluster-time.md) holds over such a jump, follows a true correction at once, and keeps a timeline by which what it told can be corrected. Three warnings and an alert say when clocks disagree.
- **Missed because** chaos moved one clock, the checker excused any run in which two moved, and the one test of all five asserted the half speed that did the harm.
- **Kept out by** `virtual.TestReportsArePlacedWhateverTheClocksDo`, `TestBlocksAndAvailabilityForgetAWrongClock`, `TestWrongClocksRaiseAnAlarmUntilTheyAreRight`, `shard.TestEnrolmentAndRevocationAreDatedTruly` and `fleet.TestASaleMadeByAWrongClockIsDatedTruly`.

## Saved reports with a poor date were settled as missing

- **Symptom.** A home that rebooted twice while cut off was `missing`, with no energy, though its report was saved. So was one that had been off line for a month.
- **Cause.** The first report had no date. The second was dated from a month-old reply, though a fresh one came before it was saved. Settlement looked at nothing but the date.
- **Fix.** A report says all that its device knows, and is [placed by that](placement.md). Where it cannot be, the record says `unplaced`.
- **Missed because** the checker skipped undated reports, a unit test asserted that they are `missing`, and no test kept a drifting device off line for more than minutes.
- **Kept out by** the last two cases of `virtual.TestReportsArePlacedWhateverTheClocksDo`, `device.TestAMonthOfflineLeavesAnHonestDate`, and `settlement.TestPlacing`.

## An old card was told "saved" for reports that were thrown away

- **Symptom.** After a card was put back from an image, ten reports of ten were confirmed and not stored. One forged report number did the same.
- **Cause.** The shard kept only the highest number, and said that everything up to it was saved.
- **Missed because** every simulated device's disk was perfect, and the one test of a new card checked only that its counts started high.
- **Fix.** [A report has an identity, and a reply speaks only of its request's reports](old-disks.md).
- **Kept out by** `device.TestAnOldOrBlankDiskRecoversByItself`, `TestTheTrueDeviceOutlivesAForgedRequest` and `gateway.TestADeviceWithAnOldDiskIsToldWhereToGoOn`.

## A device dropped its 65th unsaved report

- **Missed because** a test asserted it, and the docs called it a limit.
- **Fix.** It gives up [older reports' detail](old-disks.md#months-off-line), and keeps 1,024.
- **Kept out by** `device.TestYearsOffLineCostDetailButNoReport`.

## One stuck sensor jammed the contract

- **Symptom.** With one home reading 49.7 Hz, a change to droop had not ended after ten leases, and another region stayed at 68%.
- **Cause.** A frozen plan was renewed for as long as its device said that it was frozen.
- **Missed because** all simulated sensors read the same grid, so every activation ended.
- **Fix.** [The claim is called false](belief.md#a-stuck-sensor) once the fleet has been quiet since it was made.
- **Kept out by** `shard.TestNoHomeHoldsUpAChangeOfContract`.

## A plan that was never granted was believed

- **Symptom.** One forged watt took a droop region to 40%.
- **Cause.** An unknown version was taken for one that a restore had forgotten, whether or not there had been a restore. [Six other lies](belief.md#claims) took more than a rating too.
- **Missed because** the fuzz test looked only at the deepest level, where a watt is a watt, and at one request.
- **Kept out by** `shard.TestOnlyWhatWasGrantedIsBelieved`, `TestAStepDoesNotGrowBeyondTheStaircase`, `TestNoHomeHoldsUpALoan` and `TestALieToldAfterARestoreEndsWithTheLearning`.

## A shard stored whatever a home reported

- **Symptom.** A home of 3 kW stored 2.4 GB a day, in reports of a terajoule each.
- **Missed because** the rating was held against offers and plans, and no test sent a report that a device had not made.
- **Fix.** [Reports are cut to the rating, and there is a quota](belief.md#reports).
- **Kept out by** `shard.TestAReportIsCutToTheRating` and `TestReportsBeyondTheBoundsAreNotYetSaved`.

## A lease of long ago lengthened every restore

- **Symptom.** The lease had been 20 minutes for one second. A restore then left the fleet unarmed for 20 minutes.
- **Cause.** The ledger kept the longest lease that it had ever allowed for.
- **Missed because** one test changed leases and another restored, and none did both.
- **Kept out by** `shard.TestARestoreDoesNotWaitOutALeaseOfLongAgo`.

## A few homes could vote that a dip was over

- **Symptom.** Fifty homes of 1,000, saying "quiet" ten times a second, took silent homes out of the ceiling while those were responding.
- **Cause.** Gateways and shards counted requests.
- **Missed because** the tests gave the vote its counts ready-made, and a chatty device only repeats one request.
- **Fix.** [Shards count devices](belief.md#the-vote).
- **Kept out by** `shard.TestLiarsCannotVoteADipAway`.

## A slow entry stopped every node, and blamed the disk

- **Symptom.** An entry that took the fleet group 20 s stopped all five nodes, shards and all, at every replay. The error said to replace the disk. A panic did the same at once.
- **Cause.** Applying was watched as a write, and nothing stood between one group's machine and the process.
- **Fix.** [Only that seat halts](bad-entries.md), and the entry can be skipped.
- **Missed because** every fault came from outside the node. No test's machine was slow, or had a bug.
- **Kept out by** `multiraft.TestAnEntryThatNobodyCanApplyIsSkippedByAll` and `virtual.TestAHaltedFleetGroupStopsNoShard`. The same hang and panic, put in the old test machine, stopped all five nodes.

## An accepted loss began no new epoch

- **Symptom.** After `decide --accept-loss` the fleet stayed at 114.5% of its contract, or a confirmed contract was not in force.
- **Cause.** The group forgot loans and fleet configs that others remembered, and its machine was not told.
- **Fix.** [The loss reaches the machine](disasters.md) before any new entry, and the fleet begins an epoch.
- **Missed because** the one test of it had five nodes whose two survivors held everything, so nothing was in fact lost.
- **Kept out by** `virtual.TestAfterAShardLosesEntriesNoLoanIsSpentTwice` and `TestAfterTheFleetGroupLosesEntriesTheConfirmedContractIsInForce`, whose schedules failed before.

## Two good disks were of no use

- **Symptom.** With three machines gone, `replace`, `add` and `backup` all waited for a majority.
- **Fix.** [`prearm recover`](disasters.md#machines-that-are-gone).
- **Missed because** the tests wiped data folders, and kept the identities in memory.
- **Kept out by** `virtual.TestAClusterIsRecoveredFromTwoDisksAndTheAuthority`, and the operating guide's test.

## A calm log stopped every node

- **Symptom.** After an import of one reading a minute for a week, all five nodes stopped every 23 s.
- **Cause and fix.** Applying it was quadratic, and a flapping meter's posts grew with all that was stored. Now [a post reviews only its own stays](meter.md).
- **Missed because** the tests bounded what was kept, and never the work. Their sparsest trace came ten samples at a time.
- **Kept out by** `fleet.TestTheWorkOfASparseRecordingGrowsOnlyWithItsLength` and `TestTheWorkOfAPostDoesNotGrowWithWhatIsStored`, which count bytes allocated: before, 1.2 MB for each sample.

## A wrong meter could not be corrected

- **Symptom.** A true recording, imported over a stuck meter's, turned three dips into 120 events.
- **Fix.** [A period can be replaced](meter.md#a-wrong-recording), and a plain import that contradicts the trace is refused.
- **Missed because** every test posted pieces of one true trace.
- **Kept out by** `fleet.TestAWrongRecordingCanBeReplaced` and `apiserver.TestAReplacedRecordingMakesNewRevisionsAndKeepsClosedOnes`.

## One home set the fleet's pay

- **Symptom.** Reports dated early and late in turn were all added to the series. Even with each cut to the rating, a home of 10 kW added 40 kW and 400 kJ to an event of 4.5 s.
  And a shard's reports came in one message, so enough of them kept an event from being settled at all.
- **Fix.** [A record is held to its rating](settlement.md#one-home), shards are read in pages, and the operator can leave a device out.
- **Missed because** the fuzz test sent one report, and asked only that the other records stayed the same.
- **Kept out by** `apiserver.TestADeviceCanBeLeftOutOfAStatementAndPutBack`, which failed with those figures, and `settler.TestAFloodedShardIsReadInPagesAndLittleOfItKept`.

## An operator's input was dropped without a word

- **Symptom.** `contract set` deleted booked blocks, and reset the check-in period and the fallback. One name was enrolled in two regions. An unknown CSV column was
  ignored; so were a second YAML document and an unknown query parameter, and `?dry-run=true` enrolled for real.
- **Fix.** The contract is edited against the fleet config's version, [names are claimed](settlement.md#names) in the fleet group, and the rest are errors.
- **Missed because** each was meant, and the CLI's test relied on two of them. Nobody had asked what an operator would expect.
- **Kept out by** the three tests of `apiserver/input_test.go`, which all failed before, and `cli.TestAnOperatorsDay`.

## A charger was paid for a car that had left

- **Symptom.** In a plain storm a home was settled for 49 kJ, and delivered 22.
- **Cause.** Among 48,000 restless homes we found one with 41 kJ for 22. Its car left 1.3 s into the dip. The device handed it back, and for the 5 s in which equipment
  may take to resume, took "it draws nothing" for delivery. The simulated home was wrong too: it counted a car that had gone, and a battery
  took its baseline just after the device had taken another, which moved a record by up to 12 kJ.
- **Fix.** Equipment can say that it is idle, and then delivers nothing. The home takes the baseline that its device saw.
  A relay cannot tell that a thermostat has opened behind it, so a real heater's record can still be high.
- **Missed because** the checker compared records with reports, and never with the homes' physics.
- **Kept out by** `device.TestPowerThatTheHomeNoLongerWantsIsNotReported` (19 kJ for 9, before) and `host.TestEachReportIsWhatItsHomeDelivered`.

## A load could be shed a fourth time

- **Symptom.** It was seen once on a measured trace, where the documents say three at most.
- **Cause.** Nothing counted. The third rest was 43 s, and three was only the most that we had seen. We could not make it happen again on the recordings,
  in 300,000 runs of one load, but a grid that returns to the step after a minute does it every time.
- **Fix.** After its third shedding a load stays off until the release. The three recordings are still followed within 3.6%.
- **Missed because** the tests played recordings and looked at the power, and none drew a grid to make the count large.
- **Kept out by** `device.TestALoadIsShedAtMostThreeTimesInAnActivation`, which failed with four.

## Slow replies shifted an event's series

- **Symptom.** A second into a dip, the fleet was scored on 6% less than its honest homes had delivered. Every report was in the right event.
- **Found by** `TestFaultSchedules`, seed 4092, in two runs of two: a majority was paused through the crossing.
- **Cause.** Homes dated their reports by a reply that had taken 10 s, and said that the date could be 5 s out. One event fitted, so the date was used as it stood.
- **Fix.** A date in doubt by over 0.5 s gives way to the shape of the dip.
- **Missed because** the series is compared with the physics only in runs with liars, and no schedule had had any.
- **Kept out by** that schedule.

## One reply captured a device for good

- **Symptom.** A grant of 1 MW for 49 days, the highest version and planted keys all survived a reboot and a new credential.
- **Missed because** every test's cluster was honest, and the property test drew only plans that one might grant.
- **Fix.** [An envelope, and a bound on all else that a reply sets](envelope.md).
- **Kept out by** `device.TestAGrantOutsideTheEnvelopeIsRefused`, `TestAThiefCannotUseUpTheVersions` and `agent.TestANewCredentialTakesOver`.

## A token or an identity file gave every device's keys

- **Symptom.** One datagram a home took the armed power to 0. After a rotation or a restore, the thief was given the new keys.
- **Missed because** the tests asked whether replaced keys were refused, and never who got the new ones. That enrolling again returned the keys was a feature.
- **Fix.** [Devices make their own keys, and the secret is destroyed](keys.md).
- **Kept out by** `apiserver.TestNoTokenCanSpeakForAnEnrolledDevice`, `gateway.TestADestroyedSecretShutsOutAThiefAndNotTheDevice` and `virtual.TestAStolenNodeIsShutOutWithNoHomeTouched`.

## A token could send every home elsewhere

- **Symptom.** Five nodes added and five drained, with no authority file, and homes were told only the thief's addresses.
- **Missed because** we had reasoned that a node without an identity can do nothing. Its address alone was enough.
- **Fix.** [Only the authority signs addresses](keys.md#the-directory).
- **Kept out by** `apiserver.TestANodeThatTheAuthorityHasNotSignedForGetsNoHomes` and `handshake.TestOnlyTheAuthorityCanMoveAHome`.

## A replay drew four times its size, without limit

- **Symptom.** 4,000 copies of 69 bytes, from changing ports, drew 4,001 replies of 298.
- **Missed because** the flood tests judged only whether homes suffered, and never counted what was sent to the attacker's address.
- **Fix.** [Attempts are counted, and resends padded](keys.md#replays).
- **Kept out by** `gateway.TestReplaysDrawNoMoreThanTheyCarry` and `TestAReplayerCannotStopAResendFromAnotherPort`.

## The last commands on the droop line went unpaid

- **Symptom.** Batteries on the line were settled 2 to 9% short, and so were some whole events. A second dip within 5 s of a hand-back could be settled for twice the truth.
- **Cause.** Once its setpoint was zero, the device took the next change in the draw for the home resuming. But earlier commands were still
  landing. And it kept the first response's baseline for the second.
- **Fix.** A draw that a recent command explains is still delivery, but only until the hand-back is overdue by the lag that the battery showed at the start:
  without that, 1 home in 24,000 had its own load fall by just as much as a command, and was paid for up to 5 s more. Once the home has resumed, its draw is the next response's baseline.
- **Missed because** the test of the fix before it had one command in each response, and the checker's `energy` was being written beside it.
- **Kept out by** `device.TestACommandThatLandsAfterTheHandBackIsStillDelivery`, `TestASecondDipStartsFromWhatTheHomeNowDraws`, and `energy` in
  the incidents `slow-fall`, `last-second` and `still-off`, which failed before.

## A well-dated report was stretched into the nearest event

- **Symptom.** A faulty sensor tripped 3 s after an event had ended, and its report was settled in that event.
- **Cause.** A date could miss by 10 s if the length fitted, and a report that a loss of power has cut short fits any length.
- **Fix.** Only the report of a whole dip may overrule its date.
- **Missed because** no test had both faulty sensors and reboots.
- **Kept out by** `virtual.TestForgetfulSchedules`, whose seeds 2, 24 and 29 failed before.

## A checkpoint stayed undated after the time was heard

- **Symptom.** A home booted into a dip, heard the time, and lost power before its next checkpoint. Its report was `unplaced`.
- **Cause.** Hearing the time rewrote the finished reports, but not the running one.
- **Missed because** the checker skipped undated reports.
- **Kept out by** `device.TestTheFirstTimeHeardInADipDatesItsCheckpointAtOnce` and seed 615 of `TestForgetfulSchedules`, which both failed before.

## An undated report fitted a dip that came after it

- **Symptom.** One home's record said `unplaced`, though only one event could hold its report.
- **Found by** `TestFaultSchedules`, seed 6093, in 3 runs of 10: a blank disk, a second reboot, and then a first reply that took 5 s.
- **Cause.** The next boot bounds the end of such a report, and we let it bound only the start. With the margins, the next dip then fitted too.
- **Fix.** The device takes the report's length off that bound.
- **Missed because** it takes a slow reply that arrives within a second of the next dip.
- **Kept out by** that schedule.

## A cut just after a storm ended a region's leases all at once

- **Symptom.** With the hand-over otherwise whole, a cut 10 s after the fleet's start still took the reserve to 96%, and to 88% with three regions cut.
- **Cause.** A crowd's next check-ins were spread, but its leases were not. Whoever had not come back yet lost its plan in the same second.
- **Fix.** [A crowd's leases are cut short](hand-over.md#what-we-got-wrong) by as much as it is due back early.
- **Missed because** a hole of 29% hid one of 7%, and every cut began in a steady fleet.
- **Kept out by** `shard.TestACrowdsLeasesEndEvenly`, and `virtual.TestHandOver/cut-after-a-storm`.

## A long dip lost whoever stopped in it

- **Symptom.** A measured dip of six minutes took reported power to 91%, and one of fourteen ended at 96.9% delivered.
- **Cause.** Terms were frozen for every device, and a responding battery went on offering for a whole new response.
- **Fix.** [Only a running response is frozen](long-events.md).
- **Missed because** no measure looked inside a dip, and the loss was written down as a limit.
- **Kept out by** `virtual.TestHomesThatStopInADipAreReplaced`, `TestALongEventStaysWhole` and the device's `long_event.txt`.

## One site held every seat of a group

- **Symptom.** With 15 nodes listed site by site, the loss of a site stopped a third of the groups, and left a fifth of the devices with no gateway that they had been given.
- **Cause.** Placement knew nothing of sites.
- **Fix.** [Zones](zones.md).
- **Missed because** no test lost more than two nodes of a large cluster and expected it to go on.
- **Kept out by** `topology.TestFifteenNodesBearTheLossOfAnyOfThreeZones`, `TestNoStepCrowdsAZone` and `virtual.TestFifteenNodesBearTheLossOfEachZone`.

## A test of recovery raced a change of contract

- **Symptom.** `virtual.TestAClusterIsRecoveredFromTwoDisksAndTheAuthority` found the contract still changing at 58 s, in 5 runs of 24.
- **Cause.** It destroyed the cluster 2 s after cutting a share by 1.4%. Such a cut seldom needed a new plan, and the test failed once in 100 runs, until shards began to plan up to the ceiling after an event. It then took about 2 s.
  A change that a disaster interrupts rightly waits until no forgotten plan can be responding, which is 50 s after the test's second dip.
- **Fix.** The test was wrong, and is now two: one waits for the change to end before the disaster, and one demands that an interrupted change waits, and then ends.
- **Missed because** no test had a change under way in a disaster. The operating guide gave the wait as a lease, and now gives the rest.

## A thief's devices kept the contract for an hour

- **Symptom.** Two leases after a stolen `operate` token was undone, 6% of the contract was armed.
- **Cause.** The thief set a lease of an hour and gave the shares to devices of its own. A revoked device stays in the ceiling until its lease ends.
- **Fix.** [`revoke-list --disown`](drills.md#freeing-a-false-devices-share).
- **Missed because** the false devices in earlier tests never checked in.
- **Kept out by** `virtual.TestTheDrillForAStolenToken`.

## One reply switched off a home's fallback

- **Symptom.** In a dip, homes that a stolen node had answered delivered nothing on their fallback.
- **Cause.** The fallback ran for the last plan's sustain time, which was kept on disk, and the thief said 1 ms.
- **Fix.** It runs for at least the credential's.
- **Missed because** the envelope bounds only from above, and the first drill did not ask for `act`.
- **Kept out by** `device.TestNoPlanCutsTheFallbackShort`.

## One version was granted twice, long after a theft

- **Symptom.** Forty seconds after the thief was shut out, two requests of one home were granted the same version.
- **Cause.** The thief had taken the version beyond what a shard counts on from. It then granted one more than the request named, whatever it had sent since.
- **Fix.** It also counts on from the unacknowledged grant.
- **Missed because** the first drill did not ask for `version`, and had no storm after the recovery.
- **Kept out by** `virtual.TestTheDrillForAStolenNode`.

## A stolen node could go round the API

- **Symptom.** With no token it enrolled and suspended devices, unaudited. With one it could claim names without limit, and make a token that never expired or was named `authority`.
- **Cause.** Those checks were made by the node that was asked.
- **Fix.** [The leader makes them](drills.md#who-may-change-the-roster).
- **Missed because** it was written down as a limit.
- **Kept out by** `virtual.TestTheDrillForAStolenNode` and `fleet.TestAGrantThatBypassesTheAPIIsStillBounded`.
## Homes that lost power in a dip were settled short

- **Symptom.** With half the homes losing power 7.4 s into a dip, the statement held 92% of the energy delivered.
- **Cause.** Checkpoints came at 1, 2, 4 and 8 s, so up to half of a short response was on no disk.
- **Fix.** One each time that the activation has grown by a fiftieth, and at least 0.2 s apart: now 99.3%. A dip of a minute takes 140 writes, where renewals take 4,000 a day.
- **Missed because** the loss was written down as a limit, and the checker allowed each home its last checkpoint. It now allows only the new interval.
- **Kept out by** `virtual.TestAStatementIsTrueThoughHalfTheHomesLosePowerInTheDip`, which failed before.
## A clock that was ahead destroyed things for good

- **Symptom.** All nodes restarted a month ahead. Setting the contract dropped every booked block. An export deleted a statement that was a minute old, and no event of the next 20 days could ever be settled.
- **Fix.** Nothing goes for being old unless the cluster's clock, the live meter's and the caller's all say so.
- **Missed because** the tests of clocks gave no orders while the time was wrong, and those of assignment had a true clock.
- **Kept out by** `apiserver.TestAClockThatIsAheadDropsNoBlock` and `TestAClockThatIsAheadDeletesNoReportEarly`, which failed before.

## One block made the contract unreadable

- **Symptom.** A block that ended at `9999-12-31T23:59:59-23:00` was booked. In UTC that is the year 10000, which JSON cannot write, so an answer that held the contract broke its connection.
- **Missed because** the fuzz test's times were all in UTC.
- **Kept out by** `apiserver.TestNoTimeSpoilsLaterAnswers`, which failed before.

## A statement changed when it should not, and stayed when it should

- **Symptom.** After a reopening, a post of the meter changed the closed revision's series. And once a clock had been put right, settling again kept the wrong contract and score, and that could be closed.
- **Cause.** Only a replacement saved the old trace. Two revisions were taken to be the same if their totals were.
- **Missed because** every test reopened by replacing, and changed a statement only by adding reports.
- **Kept out by** `apiserver.TestPostsAfterAReopeningLeaveTheClosedRevisionAsItWas` and `fleet.TestAStatementFollowsASaleWhoseTimeIsCorrected`, which failed before.

## A silent meter hid a wrong clock, or a dip

- **Symptom.** Nodes restarted a minute ahead, with no live meter, and every saved report was `missing`. A report with no date was put in a look-alike event, though its own dip could lie in a hole of the trace.
  And one that fitted no event made records `unplaced` up to 30 s after it had been saved.
- **Fix.** [Such records say unplaced](placement.md#what-it-cannot-know), within the report's bounds.
- **Missed because** the simulated meter always confirms the first and last eras of a run, and its true recording is imported before settling.
- **Kept out by** `apiserver.TestAReportByAClockThatNothingConfirmsIsNeverMissing`, `settlement.TestAReportIsNotPlacedIfItMayLieInAHole` and seed 113 of `virtual.TestForgetfulSchedules`, which fail without the fixes.

## A backup's parts are of different ages

- **Symptom.** The books are copied first, then the shards, then the fleet config. After a restore, a name enrolled meanwhile could be enrolled again in another region. An export made meanwhile was
  known only to the fleet config, so an expired statement could be reopened. An accepted loss in the fleet group does the same.
- **Fix.** The books take the last export from such a fleet config. The leader claims every enrolled name again, and enrolment waits for that.
- **Missed because** nothing was enrolled or exported during a test's backup.
- **Kept out by** `node.TestARestoreClaimsTheNameOfEveryDevice` and `fleet.TestAnExportThatOnlyTheConfigKnowsOfStillHolds`, which failed before.

## A skipped check-in came back

- **Symptom.** A device sends a request until it is answered. If that met a bug, the shard would halt again just after the skip. Suspending or revoking the device needs that shard.
- **Fix.** A panic names the device, and `prearm device bar` keeps it out by the fleet config. A hang names nobody.
- **Missed because** the planted bug struck once.
- **Kept out by** `virtual.TestAHomeThatHaltsItsShardIsBarredAndLosesNothing` and `shard.TestAPanicNamesTheDeviceThatWasBeingServed`.

## A quiet year of strays took a thousand commits

- **Symptom.** 14 s for three shards, and in proportion for more, while it held one of a node's two places for exports.
- **Fix.** It reads as long a stretch as fits in a page.
- **Missed because** the tests asked for a day. **Kept out by** `apiserver.TestAQuietYearOfStraysTakesFewReads`, which failed before.

## A token could swell every snapshot

- **Symptom.** Each revision repeats its exclusions, so 5,100 requests could add 110 MB to the fleet group's state, and that for each event.
- **Missed because** each list had a bound, and nobody multiplied them. **Kept out by** `fleet.TestTokensCannotSwellTheBooks`, which failed before.

## Liars had one poll in 70 to themselves

- **Symptom.** A shard of 1,000 homes found calm 7 s into a dip. **Fix.** [Surplus objections carry over](hand-over.md#word-of-calm).
- **Missed because** the test's liars spent all their votes on the first poll, and it looked only at the ceiling, two minutes later.
- **Kept out by** `shard.TestAFifthOfASmallShardFindsNoPollToItself`, which failed before.

## A flapping sensor pushed out real reports

- **Symptom.** A device with no share gives no energy, so a full backlog dropped its oldest report, and kept 1,024 false trips. Now the shortest goes.
- **Missed because** the test's reports all had energy. **Kept out by** `device.TestAFlappingSensorCostsARealDipNothing`, which failed before.

## The command line did other than it was told

- **Symptom.** `--csv` replaced a pipe with a plain file, as it would `/dev/null`. Two flags with one file left one of them. An id with `--region` suspended a device of another region.
  `settle --revision 1 --reopen --close` failed, and left the statement open. `retention set 1ns` meant for ever. A reason's control characters reached the terminal from the audit log.
- **Missed because** the tests typed only what the guide does. **Kept out by** `cli.TestAnOperatorsDay` and `TestOnlyAPlainFileIsWrittenOver`.

## A slow write stopped a node whose disk still answered

- **Symptom.** With syncs of 12 s, or even of 5 s, a node stopped, saying that its disk had not answered for 20 s.
- **Cause.** A snapshot syncs the history, its file and its folder, and a write to the log that meets a change of segments waits for four syncs. The watchdog gave each write 20 s in all.
- **Fix.** A write has 20 s for each sync. Nearly every write to the log has one, so a dead disk nearly always stops its node as soon as before; a leader still steps aside after 1.5 s.
- **Missed because** a snapshot or a new segment must begin while the disk is that slow.
- **Kept out by** `multiraft.TestASlowSnapshotStopsNoNode`, `TestASlowChangeOfSegmentsStopsNoNode` and the incident `stalled-disks`, which all failed before.

## A wrong clock refilled every liar's quota

- **Symptom.** `sim run --chaos=9108`: a liar had 140,502 bytes in the archive, where its quota was 131,081.
- **Cause.** The nodes restarted with every clock 72 h ahead. Quotas refilled by cluster time, so each liar earned 24 KiB at once.
- **Fix.** Bytes are earned by the ledger's slow clock, which never outruns true time. None are earned while the shard is down; an honest home needs a sixteenth of them.
- **Missed because** it was [chosen](belief.md#reports), as harmless, and no test had both a full quota and a wrong clock.
- **Kept out by** `shard.TestWrongClocksRefillNoQuota`, which failed before.

## Brief responses were settled 3% to 11% out

- **Symptom.** `sim run --chaos=9103`: every home lost its disk in a dip, and came back for its last 0.2 s. Those responses were settled for 10,311 J of 10,696 J. Harsh schedule 86 was 2.7% over.
- **Cause.** A device summed its energy as trapezoids between readings, but added a point at each command. So a change of power counted from half a reading ago, unless a command fell in that reading.
  On the droop line the rise often had one and the fall had none, which lost 25 ms of power. A load that stayed off gained 25 ms.
- **Fix.** Each reading holds until the next. That is exact in the simulator, whose equipment moves at readings. Real equipment moves between them, so a load that is still off at the release is settled 25 ms short on average, and never over.
- **Missed because** 25 ms is within what one record is allowed, and is 2% of an event only if nearly all its responses last under 1.3 s.
- **Kept out by** `device.TestEnergyDoesNotDependOnWhenCommandsAreGiven`, schedule 9103 and harsh schedule 86, which all failed before.
## Clocks that were a little wrong shifted the score

- **Symptom.** With every node's clock 0.9 s fast, the fleet's power was scored 0.9 s late, far outside the band that is paid. Nothing warned.
  `TestClockSchedules/37` shifted it by 3 s, after a restart with three wrong clocks.
- **Cause.** A step of under a second is not held back, and a date inside one event was believed, even where the report's length ruled it out.
- **Fix.** A date that the dip's shape rules out is moved to the nearest likely crossing. An error of up to 0.4 s still fits the shape, so
  [a live meter measures it](ties.md).
- **Missed because** chaos moves clocks by 3 s or more, and the series was judged only with liars, and to a second.
- **Kept out by** `virtual.TestClocksThatAreSlightlyWrongShiftNoScore`.

## Power was scored before any home gave it

- **Symptom.** `storm-kill` at a tenth of its size broke `energy`: the series rose before the homes did.
- **Cause.** A home that had heard the time only over slow round trips dated its crossing up to 0.5 s early, and a date that fitted the dip's margin was believed.
- **Fix.** No sensor sees a dip before it begins, so such a date is moved later, by at most its doubt.
- **Missed because** placing was tested for the event that it chose, and for the time only where the doubt was seconds.
- **Kept out by** `settlement.TestADateIsNotPutBeforeItsDipIfItsDoubtAllows`.

## Armed time stayed where a wrong clock had put it

- **Symptom.** With no live meter, a cluster that started a day out and was then set showed its armed time on the wrong day for good.
- **Cause and fix.** The fleet group kept a copy that nothing corrected. Now [shards keep it by era](settlement.md#availability).
- **Missed because** the test of wrong clocks had a live meter, which showed the error at once.
- **Kept out by** `apiserver.TestArmedTimeMovesToItsTrueHalfHourWhenTheClocksAreSet` and `availability.TestAvailabilityIsInItsTrueHalfHourOnceTheClockIsRight`.

## Four more ways for a saved report to be called missing

- **Found by** reading the path from the archive to a record, and asking at each bound what lies beyond it.
- **Missed because** each bound had a test that it holds, and none of what the statement then says. And the simulator's meter keeps what it reads while it is cut off.

| symptom | fix | kept out by |
|---|---|---|
| The meter came back two minutes into a dip, and every record was `missing` | [Reports from the hole are read](placement.md#what-it-cannot-know), and kept from retention | `apiserver.TestAReportFromBeforeTheMeterCameBackIsNotMissing` |
| An export deleted a report that a wrong clock had dated a week early, before its event was settled | Expiry and queries use the same ranges of the index | `apiserver.TestAnExportKeepsWhatALaterStatementWillRead` |
| After the meter had shown eight wrong times in one era, a ninth was not noted, so its events read no reports | The era ended, and the next had room. [Ties](ties.md) have since replaced that | `timeline.TestTheTruthIsAlwaysWithinTheDate` |
| A reader keeps about 2,000 brief reports of a device, and the event's may be among the rest | The record says `unplaced` | `settlement.TestADeviceWhoseReportsWereNotAllReadIsNotMissing` |

The first three tests failed before.

## A report was in no statement, and no stray either

- **Symptom.** A statement was closed while the clocks were a minute fast. Once they were set, its unplaced report was no longer listed among the strays. And a list of strays said nothing of what retention had deleted.
- **Cause.** A report counted as settled if it could be placed now, and had been saved before the cut.
- **Fix.** It is placed again by what the closed revision knew. The list says `exported_before`.
- **Missed because** no test changed a clock after closing.
- **Kept out by** `apiserver.TestAReportThatIsPlacedOnlyAfterClosingIsAStray`, which failed before.

## A report was paid twice, and two more were `missing`

- **Found by** reading the code against promise 10.
- **Missed because** no test closed two statements round a change of clocks, and the other two were written down as limits.

| symptom | fix | kept out by |
|---|---|---|
| Clocks were fast by the time between twin dips. A report was in the second's closed statement, and once they were set, in the first's too | [Closing is refused](placement.md#what-it-cannot-know) until one gives it up | `apiserver.TestAReportIsNotPaidInTwoClosedStatements` |
| An imported recording's clock was two minutes out, and every record was `missing` | Reports of its shape within a day make them `unplaced` | `apiserver.TestAReportIsNotMissingForARecordingWhoseClockWasWrong` |
| The clocks were wrong between two outages of three days, and every record was `missing` | The whole time between the era's neighbours counts | `apiserver.TestAReportBetweenTwoLongOutagesIsNotMissing` |

All three tests failed before.

## A slow round trip made a home's power seem late

- **Symptom.** The fleet was scored on 14.4 kW as it ramped, when it gave at least 17.6 kW.
- **Found by** `TestClockSchedules` 2.
- **Cause.** A home of 3.7 kW had heard the time only over a round trip of 0.8 s, so its date was 0.38 s late. A sensor may be 0.4 s slow, so the date was kept.
- **Fix.** A late date moves to the middle of what its doubt and the dip's shape both allow. One with little doubt stays.
- **Missed because** the checker allowed a whole second to a home that had lost power.

## Reports that could be placed were not

- **Symptom.** A checkpoint of 7 s with no date was taken to fit a dip of 2 s too. And a report 82 mHz too deep was taken to fit a dip with a flat bottom.
- **Found by** `TestClockSchedules` 175, and `TestForgetfulSchedules` 80, 95 and 169.
- **Cause.** One flag stood for a lost sensor, after which an activation runs on for 10 s, and for lost power, after which it does not. Every dip was allowed a nadir that the meter had missed.
- **Fix.** A checkpoint says `power_lost`, and only a sharp dip gets that allowance.
- **Missed because** the unit tests asked that the true event is never ruled out, and seldom that another is. **Kept out by** `settlement.TestPlacing` and those seeds.
## Five of 25 nodes led every shard

- **Symptom.** None was seen. Working out the first choice of leader for each size of cluster gave a busiest node with 5.3 times the mean load at 25 nodes, 2.5 at six, and 2.0 at seven.
- **Cause.** The first choice was the group's number modulo five, among its holders. Seats are dealt five at a time, and the two fell in step.
- **Fix.** Each group in turn goes to whichever of its holders has been given the fewest.
- **Missed because** the test had five nodes, and the benchmarks five, ten and fifteen.
- **Kept out by** `multiraft.TestLeadersAreSpreadOverAnyNumberOfNodes`.
## A battery was paid for 4.5 s after its sustain time

- **Symptom.** In a dip that outlasted the sustain time, five batteries of 1,600 were settled for 5% too much.
- **Cause.** Each was giving all that its inverter could, and its household had meanwhile come to draw as much. So its draw did not move at the hand-back,
  and it counted that as delivery until it had settled. The timer that ends this was kept for the droop line.
  The same gave a second dip an old baseline in schedule 1126, where a battery was settled for 16,935 J of 4,956 J (`device.TestABatteryOnAStepResumesThoughItsDrawStaysTheSame`).
- **Fix.** It serves any equipment that is exporting.
- **Missed because** a static response nearly always ends after its release, outside its report.
- **Kept out by** `device.TestABatteryOnAStepIsNotPaidForItsOwnHouseholdsLoad` (23 kJ for 10, before).

## A stuck home left the ceiling when its region was cut off

- **Symptom.** In two schedules with stuck sensors and a cut (148, and harsh 111), the plans in force came to 107% of a contract of 210 kW.
- **Cause.** A charger's sensor stuck, it responded, and then it fell silent. Word of calm took it out of the ceiling, and when it came back its response was not believed.
  Plans at 102% had hidden this; in a hand-over they go nearly to the ceiling.
- **Fix.** A home that was last heard responding in the midst of a calm stays until its sustain time is over, and one that comes back responding is counted again.
  A lender keeps back one rating for those that stick unseen.
- **Missed because** stuck sensors and cuts that outlast a lease were never drawn together.
- **Kept out by** `shard.TestAStuckSensorThatFallsSilentStaysInTheCeiling`, and both schedules.
## A leader that two nodes could not hear kept a slow disk in its quorum

- **Symptom.** With syncs of 1 s on that leader, a storm's p99 was 26 s, where killing it gave 2.3 s.
- **Cause.** It still reached a majority, but only by counting its own disk. It judged that disk by the majority that it reached, which was just as slow.
- **Fix.** Beats say how many nodes each one reaches. A seat with a bare and slow majority steps aside if another reaches more. Gateways defer only to a peer that reaches as many as they do.
- **Missed because** links were only ever cut round a whole node, and never together with a slow disk.
- **Kept out by** `virtual.TestAnAilingNodeCostsLittleMoreThanADeadOne`, which failed before.

## A report from an earlier boot was bounded by a vague time

- **Symptom.** Its `not_after` was 9 s later than it need be.
- **Cause.** The first reply set it, even one to a request that had been open for 9 s.
- **Fix.** It waits for a good fix, or three more replies, as this boot's reports do.
- **Missed because** in the one test, the first reply happened to meet a fresh request. New waits between resends changed that.
- **Kept out by** `device.TestReportsOfABootThatHeardNoTimeAreBounded`, unchanged.

## Small responses were scored low

- **Symptom.** In shallow dips on the droop line, the fleet was scored on up to a tenth less power than its homes gave (harsh schedule 140, forgetful 179).
- **Cause.** A report's outline could stray by 2% of the *plan*, or 5 W. That is most of what a battery gives near the top of its line, and homes that see one frequency all cut the same corners.
- **Fix.** It may stray by 1% of the reading, or half a watt. A report still has at most 64 points.
- **Missed because** the series was judged only in runs with liars, whose ratings hid it.
- **Kept out by** `device.TestAnOutlineIsTrueAtAnySizeOfResponse` and harsh schedule 140, which both failed before.

## A battery took its own response for the home's baseline

- **Symptom.** A battery that hovered at the top of the droop line was settled for a third to two thirds of what it gave (forgetful schedule 31, one run in four).
- **Cause.** When a hand-back was overdue, the device took the last draw as its new baseline. That draw could have been read before the battery obeyed. If the next command came before the next reading, the wrong baseline stayed.
- **Fix.** The baseline is taken only from a reading made since the equipment resumed.
- **Missed because** it needs a command at the very reading at which a hand-back becomes overdue.
- **Kept out by** `device.TestABaselineIsNotTakenFromAReadingOfTheResponse`, which failed before, and the seed.

## A load that resumed in the next dip was reported as a ramp

- **Symptom.** Clock schedule 189: a charger that was still off from one dip resumed 0.5 s into the next, and was settled for half of that energy.
- **Cause.** No command fell in the second activation, so its report joined two readings that were far apart.
- **Fix.** Holding each reading until the next mended the energy. The report's power, by which the fleet is scored, now has the step too.
- **Missed because** every other change of power follows a command, and is read closely.
- **Kept out by** `device.TestALoadThatResumesInTheNextDipIsReportedAsAStep`, which failed before.

## A biased sensor moved a home's reports one event on

- **Symptom.** Forgetful schedule 88: one record held two reports that were known to be 16 s apart, in an event of 2 s.
- **Cause.** A sensor that read 50 mHz low made one dip look like the next, and that report drew the sound one before it along. The gap to the last report contradicted this, but a contradiction was ignored.
  Nor did a report that fitted no event tell anything of the others' times.
- **Fix.** An undated report must leave room for the later ones of its run. Where a known gap contradicts two reports' shapes, those without a good date are unplaced, and tell nothing of others.
- **Missed because** the property test has only sound sensors.
- **Kept out by** four cases of `settlement.TestPlacing`, and that schedule, which all failed before.

## The checker confused reports after a rollback

- **Symptom.** Forgetful schedules 77 and 162 failed, although their statements were true.
- **Cause.** In 77 two reports had one number; one was settled and one a stray, and the checker took the listing for both. In 162 an old checkpoint was saved in place of its report, and the checker wanted the report's outcome.
- **Fix.** Each listing stands for one report. A record's outcome must be that of the form whose energy it has.
- **Missed because** checkpoints used to be too rare to leave a short report, or one from before a turn to the fallback.
- **Kept out by** the stories in `check/lookalikes_test.go`.

## The checker credited a device with what it could not know

- **Symptom.** Forgetful schedules 213 and 216: the checker wanted a report placed, where two events truly fitted all that the device knew.
- **Cause.** In 213 a home booted 0.9 s before a dip. It had not read a second of calm, so it might have joined a longer dip near its end; the checker counted that second up to the crossing.
  In 216 a home heard the time 56 ms before its disk was rolled back, and the checker took that time to be on the disk.
- **Fix.** A report is whole only after a second of calm in its boot. A time from an earlier boot counts only if the power lasted the 250 ms that a disk may take.
- **Missed because** each needs a fault within a quarter of a second of something else.
- **Kept out by** two pairs of stories in `check/lookalikes_test.go`, one on each side of each limit.

## A hand-back that was called off cost a battery its energy

- **Symptom.** Forgetful schedules 1 and 63: a battery at the top of the droop line was settled for 4 J of 6 J, and for 2 J of 6 J.
- **Cause.** It was a moment slower than it had been timed, and the next command came just as its hand-back was overdue. So it never resumed, but its report held 0 W until the next reading of its draw.
  In 63 a reading at exactly the lag also became the baseline.
- **Fix.** After a command the report goes on from the last reading. A reading counts as one since the resumption only half a sample after the lag.
  The price: if a battery's draw does not move at its hand-back, a response that begins before its next reading, within a second, keeps the old baseline. [That is mended now](#a-battery-kept-a-stale-baseline-after-a-hand-back-that-did-not-show).
- **Missed because** it needs a lag within a few milliseconds of a whole number of samples, and a command at that very sample.
- **Kept out by** `device.TestAHandBackThatIsCalledOffCostsNoEnergy`, which failed before.

## Comparing states doubled the wait on slow disks

- **Symptom.** At 2 s a sync, a reading of capacity took up to 7 s, and the p99 wait was 13 s where it is now 4.6.
- **Found by** `TestSlowDisksCostOnlyTime`, in which replicas compare their states every few seconds.
- **Cause.** Each comparison is a log entry with a sync of its own, and whatever follows waits for it.
- **Fix.** The interval is at least a hundred times what committing the last comparison took.
- **Missed because** its cost was counted in CPU only, and the 2 s case is not in the short tests.

## A lender refilled the room that it had kept for a stuck home

- **Symptom.** For a second after a cut had healed, the plans in force came to 105.5% of a contract of 210 kW.
- **Found by** the audit: `TestSlowSchedules`, seed 7100055.
- **Cause.** A home's sensor stuck after its region was cut off, and it responded unseen. The region had kept back one rating from its loans for such a home.
  But the first homes to come back were given that room, while the borrower was still at its own ceiling and the stuck home had not yet been heard.
- **Fix.** While a shard lends and has silent homes, no raise may go into that room.
- **Missed because** plans aim at 102%. It takes a dip in the cut, whose loads are still off, to fill both ceilings.
- **Kept out by** that schedule, which failed four times of four before. Stuck homes that add up to more than one rating are still [a limit](hand-over.md#limits).

## Two homes that never restored their load held up a change of contract

- **Symptom.** A region's share was cut from 160 to 140 kW, it never said that it had shrunk, and so the other region never grew.
- **Found by** `TestNoLieHarmsAnotherHome/keep_holding-static`, in about one run of four.
- **Cause.** Two homes with no plan said that 3,680 W each were still off: 5.3% of the new share, which stays in the ceiling. The planner cut the others to 101% and no further, so the ceiling stayed at 106.3%.
  Sensors that stick would do the same.
- **Fix.** While the ceiling is over its limit, and there is no event, the planner aims at no more than 104% less what responses hold beyond their plans. The price is that much reserve, which is under those homes' ratings.
- **Missed because** the shard's test had one such home, which fits in the 4% between the plans and the ceiling.
- **Kept out by** `shard.TestPlansMakeWayForResponsesThatNeverEnd`, which failed before.

## A home on a slow line gave up every request before its reply

- **Symptom.** One home ended a run with no plan, though its line lost little.
- **Found by** `TestHarshSchedules`, seed 111, in about 2 runs of 5: round trips of 2 to 4 s, and a lease of 12 s.
- **Cause.** A request was given up after a quarter of the lease, and only the newest request's reply is taken.
- **Fix.** It lives for twice the last round trip if that is longer, up to half the lease.
- **Missed because** no home stayed slow until the network had a memory.

## A change of segments made an ordinary disk look slow

- **Symptom.** With every disk at 2 s a sync, a leader stepped aside, and its shard went unreported for 11 s.
- **Found by** `TestSlowDisksCostOnlyTime`, in 3 runs of 16. It has passed 32 of 32 since.
- **Cause.** A write that meets a change of segments waits for four syncs, and four times the others' lag is what counts as slow.
- **Fix.** The gauge divides a write's age by the syncs that it is known to wait for.
- **Missed because** the test's log did not fill a segment until writes were padded.

## Whole joules put a brief event 2.6% out

- **Symptom.** `TestFaultSchedules/9103`, about one run in 25: an event was settled for 265 J of 272 J.
- **Cause.** Every home came back from a loss of power for the last 0.2 s of a dip, and 84 gave 2 to 4 J each on their fallbacks. Each report was right to the nearest joule:
  the true energies, rounded one by one, came to 265 J too.
- **Fix.** Reports, records and sums count millijoules. The API and the files still say joules, to three decimals.
- **Missed because** the errors of rounding cancel in any event of more than a few hundred joules.
- **Kept out by** `device.TestATinyResponseIsReportedToTheMillijoule`, and the seed.

## A leader stepped aside for being the first to see two nodes die

- **Symptom.** A proposal failed with "this node does not lead the group", after an election that could find no better leader.
- **Found by** `TestACensusHearsOfEntriesThatAreNotSyncedYet`, once, in CI.
- **Cause.** A leader that reaches a bare majority with a slow disk in it gives way to a node that reaches more. It compared its own count, which was new, with the others',
  which still included the dead nodes: by one probe if their connections closed, and by half a second if they fell silent.
- **Fix.** The leader counts every node that answered it in the last 0.5 s. The others count only nodes that answered in the last 0.2 s, and have been up for 1.2 s.
  Our first fix waited for the difference to last 1.2 s. That slowed the true case by as much, and `TestAnAilingNodeCostsLittleMoreThanADeadOne` failed.
- **Missed because** in virtual time all five nodes probe at the same instant, so the counts nearly always changed together. The rule had no test of its own.
- **Kept out by** `multiraft.TestALeaderThatIsFirstToMissTwoNodesStays` and `TestALeaderThatIsLastToSeeANodeReturnStays`, which fail without the fix. The test after them shows that the rule still acts when it should.

## A home on a slow line spent its lease on acknowledgements

- **Symptom.** One home ended a run with no plan, though its replies arrived.
- **Found by** `TestSeatsMoveThroughFaults/shrink-17`: round trips of 3 to 5 s, and a lease of 12 s.
- **Cause.** One round trip brought the plan and a second acknowledged it. The device then waited for half of what was left, so the third ended after the lease.
- **Fix.** The device keeps twice its last round trip in hand. It waits no longer than that allows, and when an `ack_only` would not fit it sends a renewal, which acknowledges the plan too.
- **Missed because** the earlier fix for slow lines was tested on the life of one request, and not on keeping a lease.
- **Kept out by** `device.TestASlowLineKeepsAShortLease`, which failed before.

## A stopping node said that nothing was armed

- **Found by** `scenarios/small/upgrade.yaml`, the first scenario to stop nodes cleanly: the least reported power was 0%, with no lease lapsed.
- **Cause.** Stopping cancels the reads under way. A reading of capacity took that for shards that had not answered, and replied 200 with 0 W and every shard unknown.
- **Fix.** A read that was cancelled answers 503, so the client asks the next node.
- **Kept out by** `virtual.TestAStoppingNodeDoesNotSayThatNothingIsArmed`.

## A device with a new credential did not send its receipts again

- **Symptom.** A device that had an unsaved report when its first directory told of a theft never resent the reports that the stolen node may have thrown away.
- **Found by** reading the JavaScript device against the protocol, where the same moment put the receipts out of order.
- **Cause.** With no earlier directory, the device keeps its open request. The receipts went in front of that request's report, and the reply's `saved` seemed to cover them too.
- **Fix.** The reply to a request that was open when the receipts came back saves nothing.
- **Missed because** a device that does have an earlier directory gives up its open request at a theft.
- **Kept out by** `device.TestAReplySavesNoReceiptThatItsRequestDidNotCarry`, which failed before.

## A battery kept a stale baseline after a hand-back that did not show

- **Symptom.** Harsh seed 7300053: a battery was settled for 20,044 J of 14,524. Its second response began 0.3 s after the hand-back from its first.
- **Cause.** The seed did not fail again in eight runs, so this is from a test built on the same story. The battery was at its inverter's limit, and meanwhile the household
  came to want all of that. So the hand-back changed nothing, the device could not tell that its last reading was the home's own, and it reported the old response again.
- **Fix.** In that state the device asks its shell for a reading, and a new response waits up to 0.2 s for it. The agent reads every 50 ms after a command anyway.
- **Missed because** it needs a kettle in one response, and the next dip within a second of that home's hand-back: about one home in 4,000 of a fleet built to show it.
- **Kept out by** `host.TestADipJustAfterAHandBackIsReportedAsDelivered`, which failed before, and `device.TestAResponseWaitsBrieflyForItsBaseline`.

## Three replicas waited for ever to be refilled after a skip

- **Symptom.** Two replicas served the group, and three stayed halted. Nothing was lost, since those still copied the log.
- **Found by** `TestNoSkipLosesAConfirmedEntryUnderRandomFaults`, in one seed of 600.
- **Cause.** Three had applied the entry and taken a snapshot just before it was skipped, so each had to be emptied. Each waited for three others to have applied the whole log.
- **Fix.** Such replicas are emptied in the order of their seats, and each counts the synced logs of those after it as copies.
- **Missed because** the rule was written for hashes, where at most two can be outvoted.
- **Kept out by** `multiraft.TestThreeReplicasThatAppliedASkippedEntryAreRefilled`, which failed before.

## A stall made a battery misjudge its hand-back

- **Symptom.** In `upgrade.yaml`, with the host up to 1.1 s late, one record of 480,000 was settled for 15,653 J of 7,485.
- **Found by** replaying that home from its seed, since the history was gone. Its draw goes from -1,074 W to -2,070 W, and its inverter stops at -3,000 W. Over 8.1 s the old baseline
  gives the first figure and the new one the second. That its share was about 996 W, so that the hand-back did not show, is inferred.
- **Cause.** The device times its battery at the start of a response, to know when a hand-back must have been obeyed. A stall made 0.1 s look like 1.1 s, and a dip within that time kept the old baseline.
- **A second cause** showed when 1,500 batteries were stalled in virtual time: 4 activations of 18,000 reported 0 J of some 6,000. The device timed the hand-back from the reading that caused it, which a stalled
  shell passes on much later. So it took its own response for the home's baseline.
- **Fix.** A command is timed from the `Tick` that hands it on. The lag is a range, bounded by what the probe measured (`Config.Actuation`), and a response waits up to 0.2 s while a hand-back is within that range.
  Of 216,000 activations with stalls of 0.4 to 1.1 s, one was then outside the checker's bound, by 103 J, and [that was the checker's mistake](checker.md#a-stalled-device).
- **Missed because** a host in virtual time is never late.
- **Kept out by** `device.TestAStallDoesNotLeaveABatteryWithAStaleBaseline` and `TestAHandBackIsTimedFromWhenTheShellTakesIt`. Without any one of the three changes, one of them fails.
- **Two gaps were left, and found by reading.** A battery that may take over 250 ms outlasted that wait. It now waits as long as promise 1 allows, which covers equipment of up to 400 ms, and a timing that a stall
  spoiled no longer replaces an earlier one (`device.TestASlowBatteryGetsItsBaselineRightAfterAStall`). And the agent did not see a delay on the link to the equipment, so a battery that had yet to get its hand-back gave
  its whole rating in the next dip. A hand-back is now timed from when the equipment accepts it (`agent.TestAHandBackThatIsSlowToReachTheEquipment`).
- **What no device can tell.** Take slower equipment whose only timing was spoiled. "It has yet to obey" and "it has obeyed, and the home now wants the same draw" then give the same readings for longer than a response may wait. The device keeps promise 1, and the old baseline.

## A household took just as much as a command on its way

- **Symptom.** Seed 6026, in 3 runs of 28 at 9e5584f: a battery on the droop line was settled for 1,410 J too much each time.
- **Cause.** Its household's load had grown by 1,746 W, and one of its last commands was 1,740 W. So the resumed draw looked like that command, and was paid for the 0.8 s until the release.
- **Fix.** 457593a had mended it before it was traced: delivery ends when the hand-back is overdue, whatever the draw. There the seed passed 40 runs of 40.
- **Kept out by** `device.TestACommandThatLandsAfterTheHandBackIsStillDelivery`.

## A decision missed the audit log if another node won the election

- **Symptom.** `apiserver.TestADecisionMadeWithNoQuorumReachesTheAuditLog` failed now and then.
- **Cause.** Only the nodes that had heard a decision kept its note, and each committed it only while it led.
- **Fix.** They offer it to the leader, which takes a note that two peers hold. So one stolen node cannot forge one.
- **Missed because** a node that has been up for longer usually wins the election.
- **Kept out by** that test, and `fleetserver.TestTheLeaderTakesANoteOnlyFromTwoPeers`.

## A storm's stragglers made a calm seem shorter

- **Symptom.** After a dip early in a hand-over, the reserve and the silent homes still in force came to only 96.6%, now and then. No promise was broken.
- **Cause.** The length of a calm was capped by the time since the last alarm, which the late objections of a storm could trip. Silent homes then left the ceiling up to 4 s late.
- **Fix.** The cap ends after one check-in period, when the honest have their votes back.
- **Missed because** no test had a dip before the first lease ended. The cause was found by reading, and is borne out by [the runs since](hand-over.md#a-dip-in-the-hand-over).
- **Kept out by** `TestADipAtAnySecondOfAHandOver` in the audit, but only by chance: no test aims at it.

## Clocks that were wrong alike through two outages were believed

- **Symptom.** Clock schedule 9100296: three nodes and the meter were all 20 s slow. Reports of the dip at 70 s were settled in the event at 50 s, and their own records said `missing`.
- **Cause.** All nodes restarted twice in that time. The eras before and after each held a measured step of 20 s, and so were in doubt. The era between the two outages held none,
  and the meter had agreed with it, so its dates were taken as sure.
- **Fix.** An era also gets the errors that a neighbour across an outage may have shared with the meter, if they fit between its two neighbours (`Timeline.carriedInto`). The reports' shapes then choose.
  An error is carried across one outage only, and only into an era with a confirmed neighbour on each side.
- **Missed because** it takes a majority and the meter wrong by the same amount, two outages, and a dip between them: 1 clock schedule of 494.
- **Kept out by** [ties](ties.md), which replaced that fix, and that seed in `TestClockSchedules`.

## A step of 3 s hid in a failover

- **Symptom.** Clock schedule 9100319: 49 records were `unplaced`, all of homes that lost power in mid-dip.
- **Cause.** Three nodes restarted with clocks 3 s slow. The step was within the doubt of that failover's length, so no era began, and only the meter showed the error.
  Whole dips were placed by their shape, but a part of a dip was never moved from its date.
- **A fix that we took back.** a233a32 tried such a part at each offset of up to 10 s that a clock had shown. That also paid stuck sensors' false trips in a real event,
  if the meter had once been 8 s out and the homes had rebooted. A false payment is worse than a true `unplaced`, so this bug stayed until [ties](ties.md) replaced the inference.
- **Missed because** it takes a small step, a restart that hides it, and a power cut in the next dip: 1 of the audit's 380 clock schedules.

## A shard passed off old calm as fresh

- **Symptom.** With a lease of 12 s, a shard came back from an outage of 45 s in which a dip had begun. On its word of calm a cut-off region lent the shares that its homes were responding with, and 147% was in force.
- **Cause.** The fast clock is meant to advance at least as far as true time. But across a failover it never moved by more than a lease, which was all that the floor needed. The age of a word of calm was later read off the same clock.
- **Fix.** The clock moves by the whole bound, when there is one. When there is none, it remembers that, and gives no age for any earlier moment (`Clock.Age`).
- **Missed because** a word that is 50 s old is dropped anyway, so it takes a lease under 49 s. And with five nodes all shards are down together.
- **Kept out by** `shard.TestCalmFromBeforeAnOutageIsNotPassedOffAsFresh` and `virtual.TestAShardBringsBackNoOldCalm`.

## A reply to a resend was dated from the first sending

- **Symptom.** Hand-over schedule 1151: for a moment the fleet was scored on 3% less power than it gave.
- **Cause.** A heater booted in mid-dip. Its first request was lost, and the resend was answered. Then it was cut off and lost power, so that was the only time that it heard. It took the middle of both sendings, which put its report 0.42 s late.
- **Fix.** A device takes the middle of the trip to the gateway that answered. Its doubt still reaches back to the first sending, since two of its gateways may be one node.
- **Missed because** a later reply nearly always corrects the date.
- **Kept out by** `device.TestAReplyToAResendIsDatedFromThatResend`, and that seed.

## One late request made an honest home a suspect

- **Symptom.** Hand-over schedule 2024: an honest home was suspected of a false response.
- **Cause.** A gateway that was cut off held a request from mid-dip for 15 s. By then the home was cut off too, its lease had ended, and the grid was calm.
- **Fix.** Such a response is still counted at once, but its home is a suspect only when it claims it again.
- **Missed because** a newer request nearly always overtakes the late one.
- **Kept out by** `shard.TestOneLateRequestMakesNoSuspect`, and that seed.

## A change of leader ended every waiting reading of capacity

- **Symptom.** With every disk stalling, 8% of the readings of capacity lacked a shard, where under 5% may. It began with a change that only made enrolment take longer.
- **Cause.** A reading waits for as long as its shard has a leader, and looked every 200 ms. A slow leader gives way in about 50 ms, and if a look fell in that moment, all the readings of the last seconds gave up.
- **Fix.** It takes two looks in a row to give up.
- **Missed because** the test's timing happened to keep most looks out of those moments.
- **Kept out by** `TestSlowDisksCostOnlyTime`.

## Homes that returned from a cut took the room of a stuck one

- **Symptom.** Reboot schedules 9600933 and 9601068: for a second or two after a cut had healed, the fleet had 105.4 to 107% in force, in about one order of four. They then stopped failing, though nothing had mended them.
- **Cause.** A home whose sensor read low had been responding since an earlier dip. Dips came too often for that response to be proved false, so in the cut it left the ceiling on evidence of calm.
  Its shard had lent nothing, and so kept only 2% of its share for such homes: 700 W. The first homes to return filled the rest, while the other region was at its own ceiling.
  At f97384f, order 3 of 9601068 is 222 W over the limit, and its stuck home holds 922 W. In 9600933 two hold 2,035 W. The reboots only made the refill faster.
- **Hidden by** the changes that followed, which touched neither that room nor the rule for overshoot. We did not find which of them moved these four runs. The test below still failed after them.
- **Fix.** A shard keeps the lender's room, of at least two of its largest homes, until 15 s after it was last silent. By then a stuck home has been heard, and is counted again.
  A cut of only some homes makes no shard silent, so there the room is still [2% of the share](hand-over.md#faulty-sensors) unless the shard lends.
- **Missed because** it takes a stuck home of over 2% of a share, a cut too short for a loan, and full ceilings everywhere.
- **Kept out by** `shard.TestHomesThatReturnFromACutLeaveRoomForOneThatRespondsUnseen`, and those seeds.

## A load that was released late was not counted

- **Symptom.** Reboot schedule 9601232 failed like the two above, and stopped failing with them. We took it for the same bug, but at 2107edb its orders 2, 4 and 6 still failed with that fix in.
- **Cause.** A sensor that read 150 mHz low released 28 s after the others, in the cut, when its home had left the ceiling. Once heard, it said that 1,694 W were still off.
  The ledger counted such a claim again only if the response was still running. So it dropped the home from the room for faulty sensors, and counted it nowhere.
- **Fix.** The claim is counted until the load is restored, whether or not the home has been released.
- **Missed because** the tests' faulty sensors were stuck for good.
- **Kept out by** `shard.TestALoadThatWasReleasedLateIsCountedAgain`, and that seed. With both fixes put into 2107edb, twelve orders each of these three and of 9601189 pass.
  That one had failed in the same way, but not in the four orders that we played without the fixes, so we do not know which bug it met.

## Gateways left resends to a gateway that had been down

- **Symptom.** After an outage of all five nodes, 99% of the homes took 3.6 to 4.0 s to be done, where 4 s is allowed.
- **Cause.** While its shard elected a leader, each gateway took its own wait for a queue, and [deferred](resends.md#after-an-outage) resends to a gateway that had never seen the request.
- **Fix.** It defers only to a node that has been up for 10 s.
- **Kept out by** `TestTheFleetIsDoneSoonAfterAnOutage`, and `multiraft.TestAPeerIsWellOnlyOnceItHasBeenUpForAWhile`.
