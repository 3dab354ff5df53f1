# Verdicts on the changed checks and fault tests

These are on every change to `internal/sim` from 4872d94 to aa564d6, by someone who wrote none of them. New tests and kept schedules loosen nothing, and are not listed.
Each rule was read against the review's ruling, if it had one, and given doctored histories beside its author's. [The authors' account](../checker.md) says why each was made.

## Undone or tightened

| change | verdict |
|---|---|
| 3b613b1 took "all disks at 800 ms" out of `TestARotationOnSlowDisksLapsesNobody`, and made the rest long only | **Undone.** No reason was given, and the review's test has that case. It passes in orders 1 to 3 |
| 0e4f6ae allowed `no_share` for a share that was taken after the last checkpoint (B17) | The checker was wrong, but the rule was **too wide**. It passed `no_share` for a report that names the plan with the share, and for a home that lost nothing but never reached its step. Both now fail, in `TestDoctoredHistories`. That tightening has a second reader's verdict below |
| Six schedules of B11, B12 and B16 to B18 were called kept | They were not. They are now |

## Rightly changed

| change | verdict | what was tried |
|---|---|---|
| 716765e: a sustain time counts from the home's own response | The ruling's patch, line for line | 0.2 s later fails, and so does a home with no response of its own |
| 716765e: undated power is scored for one more tick | The same | Its author's history: 20 W more fails |
| 716765e: with no majority, a contract's lease begins when it is confirmed | The same | A majority that is lost later, or long before, excuses nothing. Three nodes that are struck in turn within 8 s do count as lost, as in the ruling |
| 3d01cc9: a meter's boot that nothing connects | As ruled. It only permits `unplaced` | `missing` there fails, and so does `unplaced` if the nodes kept their clocks |
| 3d01cc9: a thief's plan is held to the envelope's sustain time | The checker was wrong: the thief grants an hour, and a home cannot know better | The same lateness fails if the thief forged another version |
| 3d01cc9: a sloping spike need not be an event | The checker was wrong. The limit is the 150 ms of a sheer spike | A dip behind a spike, a dip whose onset overshoots, and a V of 300 ms all still need a statement |
| 3d01cc9: a cut of some homes excuses only their ratings; `faulty-sensors` has 5%; `sustain-ends` allows 2.5% | Stricter. `just-outlasted` keeps its old 3%, which is H20 | `sustain-ends` passes in three orders, and `faulty-sensors` in one |
| e83431c: a cap is excused only after the latest sound release | Stricter | A home that rests, and is cut by 4%, fails |
| e83431c: `unplaced` for an activation that ran on from an earlier event | The checker knew no such case, and `missing` there is false | It fails for another home, in both events, if paid twice, and at 49.862 Hz. The checker still passes `missing` there, as it always did: `TestEnergyIsSettledThoughFrequencyRestsAtTheReleaseLevel` does not |
| 3b613b1: `TestStatesWithNoMajorityRaiseAnAlarmAndAreKept` expects no token to be confirmed | The test was wrong: it demanded N3. It keeps every other demand | Read |
| 3b613b1: the thief signs its offer, and a drill overwrites the contract | They follow the new protocol. An unsigned offer would have tested nothing | Read |
| f3a1415, 39a499b, fe62ef9: planted bugs follow the code | Each plants the same bug, and must break the same promise. Two more no longer fitted after 85a8f6b, and are mended | All five were built and played, and are caught |

`contained` was not loosened for slow 9700035 or harsh 9700021.

## Changed tests of theft and restoring

By another reader, who wrote none of them.

| change | verdict | what was tried |
|---|---|---|
| `TestARestoredShardGrantsNoVersionAgain` lets 1 s pass between restores, where the review's let none | The review's test was wrong: both restores had the same state, time and request, so nothing could order them, and no real restore takes no time. The new one is as strict otherwise, has three restores and two ages, and checks the mark too | The review's fails as written. The new one fails with the floor taken out of the epoch's start |
| `TestAReplacedThiefIsSignedForByNoSlowerCommand` reads the publication by its fields | Stricter: an equal serial fails too, and so does a thief that was sent nothing | The review's panics on the new field, and passes with only that changed |
| Two JavaScript tests of a theft expect one more round trip | Right, since receipts now wait for a true time (S13). Both demand the same reports in the same order, and one also that none goes before the reply | Read, and run |
| e57bee2: `no_share` is excused only if the share came after the last checkpoint, and the report names a plan with none | Right, and narrower than before. A version that the checker never saw granted is still excused, as it was | With the old rule put back, just the two new doctored histories fail |

## Later changes

These are on 948c1cf, the mending of C17, and every change to `internal/sim` from 4a46e23 to 12779dd, by a second reader who wrote none of them.

| change | verdict | what was tried |
|---|---|---|
| A published loan may be within the cover of any contract that applies during its call ([C17](C17-cover-judged-across-a-block.md)) | The checker was wrong: an answer may be from any moment of its call. The rule is the same as before unless a call spans two changes | `TestALongCallExcusesOnlyTheCoversThatAppliedDuringIt`. A block excuses nothing if its last lease ended 0.1 s before the call, if it began 0.1 s after the answer, or if it is smaller. A larger one beside the call adds nothing, and a watt more fails each time |
| 948c1cf: a scenario may undo a change within a lease | It loosens no check, and only admits more scenarios. The checker allows the due contract or the one before, and after an undoing those are the only two. Blocks, and any third contract, must still wait a lease | Read. That wait is also why no schedule could show [C40](C40-back-to-back-blocks-overshot.md) |
| 41b2f05: the drills expect the thief's devices to be excluded | The test was wrong: it demanded S20. It still fails if any other device is excluded, and now also if one of the thief's is not | Read |
| 4a81910, bfc8b90: planted bugs follow the code | Each plants the same bug, and must break the same promise | Read |
| 02c5b6e, 10da2df, 89c170e | They only add tests | Read |

## Changed tests of statements, exports and the guide

By yet another reader, who wrote none of them.

| change | verdict | what was tried |
|---|---|---|
| f50d0c4: `TestAnExportGoesPastARevisionWhoseReportsWereLost` first expects a refusal, and then begins an epoch | Stricter. The old one gave up a revision with no loss to explain it, and every other demand is kept | It fails if an export gives up any revision that differs, and if it gives up none |
| 1a92505: the thief in the operating guide sets ten times a share, not five sixths, and enrols 200 devices | Stricter for O22, and no step is dropped. But the guide's thief no longer lowers a share | It passes, and with the steps in their old order it fails, by the refusal of the fallbacks |
| 41b2f05: `booksAreTrue` demands that exactly the thief's devices are left out | The old one was wrong: it demanded S20. The new one is as strict for true homes, and looks at every record | The drill for a stolen node fails if no disowned device is left out, and if some true homes are |
| bfc8b90: `TestCalmAndHolesAreForgotten` posts its holes 1,000 at a time | As strict for each hole. Its limit is 16 times as large, since it follows the list that B23 lengthened, and so does the number of holes | It also passes with one post for each hole, as before, in 55 s. It fails if twice as many are kept |

## Proofs that no fix is possible

By the reader of the tests of theft and restoring, and by reading only. **None shows that no fix is possible if the protocol may change.** All of these bugs stay open.

| proof | verdict |
|---|---|
| S13: the cluster cannot drop forged reports | Sound while a report is sealed only by a key that nodes hold. Reports that homes sign would end it, and were not tried |
| S13: no number of receipts will do | Sound that a home with finite memory, which hears only a thief, must at last lose something. **Wrong** that a second node's word cannot help: nodes have signing keys of their own. The page is corrected |
| S13: a thief commands the fleet | Sound while one node's reply is a grant. Grants that a majority sign were not tried |
| S13: a misdated report after a reboot | No proof. The home cannot date it again, but could send it with no date, to be placed by its shape |
| S13: two retired identities | Sound that two survivors look like two retired nodes, until the authority names them. That was not tried |
| O5: a home that believed an earlier restore would believe a stolen cluster | **Incomplete.** A restore after a declared theft says so in its directory, so a home can tell those two apart. The proof holds only for a theft that nobody declared, and for old machines that were not wiped. To refuse those is a sound choice, but a choice |

## The proof of N14, and a thief that answers /healthz

By a further reader, who wrote neither.

| what | verdict | what was tried |
|---|---|---|
| [N14](N14-two-failures-while-a-seat-moves.md): with two nodes down, a third that restarts must wait | Sound for this protocol, and for any in which every three nodes can always commit. **Too wide** as "it cannot be otherwise". If C restarts well after A and B failed, the three could first have agreed that nothing commits without D or E, which rules out the second history. That is another design, and was not tried. The page is corrected | Read, with the test that it names |
| 937f828: the stolen node of `answerAsFirstNode` answers `GET /healthz` itself | Right, and no looser. The client now asks that before each change, and one test's thief took it for the enrolment. A real thief can answer it, and every other request still reaches the thief. No assertion changed. This thief gives no time, so it tries no false one | The four tests that use it pass. Without the route, three cases of the enrolment test fail. With the route, and the client's checks of redirects and addresses taken out, all three cases of `TestAStolenNodeCannotRedirectTheAuthorityToAnotherAct` fail |

## C9's test

These are by the author of the fixes of C24 and C61. Another reader's verdicts follow.

| change | what it is | what was tried |
|---|---|---|
| 9e91e50 and ad17c4c gave `TestALargeCoverLeavesOtherRegionsShortOnlyByTheExcess`, with its cut of 30 s, a floor of 60% and a look at 89.5 s in place of the checker's deadline | **Looser, and undone.** The system was wrong ([C24](C24-refill-waits-for-a-cut-off-region.md)). The test demands the deadline again, with the same scenario. It keeps the floor, the look and the shorter cut as well | It passes with the fix. So does C24's first test, whose look at 80 s had hidden its own demand of the deadline |
| `TestALendersShareShrinksWhileItCannotBeHeard` also plays its change as a block, and looks at what is armed | Its contract is [now confirmed later](C61-smaller-contract-confirmed-unheard.md), which would have put off the checker's deadline. A block's deadline does not move | Both cases pass |
| two planted bugs follow `Shard.grant` and `Account.widest` | Each plants the same bug | Both were built and played, and are caught |

| test | verdict | what was tried |
|---|---|---|
| `TestALargeCoverLeavesOtherRegionsShortOnlyByTheExcess`, against its form before 9e91e50 | Stricter. Its cases with a cut of 30 s have the same scenario, name and faults, and demand recovery and the checker's deadline as before. The floor, the look and the shorter cut only add | Compared line by line. All four cases passed, in one run |
| `TestALendersShareShrinksWhileItCannotBeHeard` | As strict, by its two cases together. `contract` alone is looser: the checker's deadline has moved, and its look is 3 s later than that was, and at the floor. `block` has the old deadline, and exact sums. Keep both | Both pass. With a borrower no longer told of an unheard lender's share, `block` breaks `overshoot` at 72.000 s, the old deadline, and `contract` fails by its look alone |

## Tests that changed with B8, H14 and H40

By a tester who wrote none of them.

| what | verdict | what was tried |
|---|---|---|
| 7be55df: the meter's stand-in for the API passes trips on | Right, and no looser. The real API does so, and no assertion or time changed. Its ties are exact to 3 ms, which is kinder than a slow link | Read. A takeover on real processes gave the same one event |
| 8915616: H14's test of two cases is split | No looser. Both keep their numbers and their assertion. The mended one no longer has the mark, and a third, with a slow meter, is added | Compared line by line, and run |
| 484ce71: the example's report lasts 2,050 ms, not 2,000 | Right, and as strict. It is still an exact value, with the same workload. The last checkpoint is 50 ms newer, and `notAfter` moves by the same | Read |
| 69dc779: "the owner's limits are ignored" is planted in `Device.allowed` | As strict. It is the same expression, which has moved | With `PREARM_LONG`, the incident `owners` breaks `owner` |

## B80's test

By a tester of the fix, who did not write it.

| change | verdict | what was tried |
|---|---|---|
| 7fdd300: `TestAFullBacklogGivesUpCalmFirst` wants 9 samples kept, not 4 | Right, and as strict. The old count demanded [the bug](B80-kept-dip-never-ended.md): one calm sample after a dip, where the cluster needs 5 s. The workload is the same, and both counts are still exact | It fails with a tail of 0, 4 or 6 s, and if the oldest samples are dropped in place of the calm ones |

## Changed tests of skips and empty disks

By a reader who wrote none of the changes. The two tightenings are that reader's own.

| change | verdict | what was tried |
|---|---|---|
| 460bb96: `TestThreeReplicasThatAppliedASkippedEntryAreRefilled` writes the skip's record itself | Right, and as strict. The old one needed the very skip that N15 must refuse. The state that it reaches, and every demand, are the same | It passes, and fails with either of its two safeguards taken out |
| 9f3d52d: `TestAWipedNodeGetsTheFleetConfigWithoutAQuorum` starts three peers, not two | The old one was wrong: it demanded S13. But three could be a quorum, and nothing checked that they were not. **Tightened:** it now demands that nobody leads | It passes |
| 9f3d52d: `TestOneStolenNodeCannotGiveAnEmptyNodeAnOldConfig` expects "waits for more" | As strict. It still demands that no config is taken, and the error shows that the offer was counted | It fails if an empty node believes a proof |
| 9f3d52d: `TestANodeWithAnEmptyDiskTakesNoFleetConfigFromOnePeer` | Stricter in that two true peers are too few. But **looser, and undone:** the thief had offered three times, with a proof of three of its own signatures, and now did so once with none. Nor did it meet the quorum of two any more. It does all that again | As changed, it passed with a quorum of one for survivors. Now it fails |
| 2e95931: the guide's wait after a blackout uses `--authority`, and ignores the exit status | Right, and as strict: it still waits for exactly four nodes. The old one needed a token to be taken before a node had caught up, which is N8 | On real processes, the new wait does not end with three nodes up, and does with four. The old one ends only after the decision |

## Tests that changed with B73 and B74

By a tester who wrote none of them. Each was compared line by line, and run.

| what | verdict |
|---|---|
| a6ca41f: `TestADipInForgottenTimeIsClosedOnlyAgainstADeclaredContract` wants a declaration of the future refused, not one of known time, and declares minutes 1 to 59, not two hours | The test was wrong: it demanded B73, that known time cannot be corrected and that a wide declaration is cut. Its other demands, and the half hours that it wants, are the same. One guard is gone with the rule: nothing now stops a wide declaration from overruling true contracts, which the page gives as a cost |
| a6ca41f: `TestADeclarationSaysNothingOfATimeThatIsForgottenLater` declares from minute 1, not 0 | As strict. The end, which is what it tests, is still a day ahead, and it wants the same half hours |
| 1551a1c: the first of those asks for its event's number | As strict. It has one event, so the last number is that event's |

That tester changed four tests for the third fix of [B28](B28-exclusion-went-to-another-dip.md), and the wording that two more expect. Another reader's verdicts are [below](#the-last-changes).

The two tightenings (dd71169) were judged by a third reader, who wrote neither. Both pass, ten times in ten.

| change | verdict | what was tried |
|---|---|---|
| `TestAWipedNodeGetsTheFleetConfigWithoutAQuorum` demands that nobody leads | Right, and stricter. It adds one demand, and changes no node, time or other demand. It asks only one peer, which would know of a leader | It fails if an empty node needs four offers |
| `TestANodeWithAnEmptyDiskTakesNoFleetConfigFromOnePeer` offers three times with a proof, and again once the thief is named | Right, and stricter than both earlier forms. The offers and the proof are those of the first, and every demand of the second is kept | It fails with a quorum of one for survivors, and with two or four for the rest |

## N30's test

By a reader who wrote neither the test nor the fix.

| change | verdict | what was tried |
|---|---|---|
| 5b8220e replaced the last part of `TestAReturningNodeLeavesTheLeaderAlone` ([N30](N30-one-broken-link-stops-changes.md)) | The old part was wrong: it demanded that a leader stay for 20 s while two running nodes cannot call it and others could serve all, which is the bug. Its purpose was that a minority deposes nobody, and that is kept. The same two are deaf for the same 20 s, with the same demand, where no node could do better. The old cut itself, which is one way, must leave the leader alone for 2 s, and then cost exactly one election. Together they are **as strict** | Read, and run. Both fail if two replicas that have lost the leader may campaign, with or without the check that no other still leads |

## The horizon and the turn

By a tester of the fixes of O2 and O17, who wrote neither.

| change | verdict | what was tried |
|---|---|---|
| bd62ecc: the shard tests' homes send the horizon back | Right, and no looser. It is what the protocol asks of a device, and no demand changed. Homes that did not would never get a longer lease, and the tests would pass for nothing | With the inquiry deaf to the horizon, `TestARestoreAllowsForALeaseThatWasLengthenedAndShortenedAgain` and `TestARestoreAllowsForALongerLeaseWhicheverHomesHeardOfIt` fail |
| b97b5ef: `TestAMetersTokenCanSlipNothingInBesideItsReadings` exempts `After` | No looser for any field that it had. `After` can only get its own command refused, and a meter's commands leave no mark | Read |
| 6d314d9: the liar's babble sets `Horizon` | Stricter. It draws no further random number. It always equals `Left`, so no liar tries a long horizon alone | Read |
| bd62ecc: hostile replies set `Horizon` | No looser in what it demands, and every old value can still be drawn. But it draws one more random number, so each seed now plays other replies | `FuzzNoReplyWedgesADevice` also passes with that line taken out, and so with the old replies. The agent's test was not run that way |

These two are by that tester. `TestARevocationWhoseAnswerWasLostIsNotCalledRefused` now demands that the revocation succeeds, and keeps its old demand for a name that no token has.
The body of `TestARestoreAllowsForLongLeasesOfHomesThatTheBackupNeverKnew` moved into a function, with the same numbers. The verdicts are by a reader who wrote neither.

| change | verdict | what was tried |
|---|---|---|
| 1d27de0: the revocation whose answer was lost must succeed | Right, and stricter. The old demand, an answer in doubt, is what O65 mends. The answer is lost at the same write, and that demand is kept where it is still true | It fails if a revocation takes no id from its name, and if the client drops "may have removed it" |
| 1d27de0: `restoreWithoutNewcomers` | As strict. With 100 homes every number and demand is the old one, and the mark of an expected failure is gone | It fails without the rule of first parts |

## The last changes

These are on what was changed from ad17c4c to efc0263 and has no verdict above, by a reader who wrote none of it. **All are by reading: nothing was run.** `internal/sim/check` did not change.

### B28's third fix (acfcab8)

| test | verdict |
|---|---|
| `TestAnExclusionFollowsItsDipToTheTrueTime`, now `TestADipIsNotMovedFromUnderItsExclusions`, and the last part of `TestAnExclusionIsNotGivenToADipThatTakesAnothersPlace` | Overtaken, not wrong: they demanded a carrying that is now refused. As strict for promise 33. The dips and recordings are the same, the refusal must name the event and leave events and exclusions alone, and the way on must work |
| `TestAnExclusionOutlastsAMergeAndASplit`, now `TestAnExclusionOutlastsAMergeAndIsNotDroppedByASplit` | The merge is as it was, and the split is overtaken in the same way. But no test now has an exclusion go to two heirs, which `carryExclusions` still provides for and the guide still promises |
| `TestAnExclusionIsNotGivenToALikeDipThatIsReplacedAlone` | Right, and stricter. The old one demanded that a command be taken which nothing can tell from a wrong one. Its case is the same, and its mark is gone |
| The wording in `TestTheFirstPartOfARecordingIsRefusedForWhatLiesInALaterOne` and `TestALongRecordingGivesNoExclusionToAnotherDip` | As strict. Each still wants a refusal for exclusions, and names the event. Nothing else changed |

The refusal has a cost that no test shows. The simulator fills a rebooted meter's gap by a replacement, so its run now ends in an error if an event within 35 s of the gap leaves out a device. That was seen once, on real processes.

### H90, H91 and a planted bug

| change | verdict |
|---|---|
| 15547f8: the meter in `TestEquipmentThatHasRespondedLateIsNoLongerOffered` wobbles by a watt | **Looser, and the old test was not wrong.** Late equipment with a steady reading should be withdrawn, and no longer is. That is a fix given up in part for [H90](H90-slow-meter-took-a-sound-home-off-offer.md), and is rightly open again as H57. Its expected failure keeps the lag of 1.2 s, but not that of 4 s, nor the look after a restart. Both have since been put back, and the lag of 4 s is mended. The three cases that must stay on offer are no looser |
| 3f26092: the car in `TestAChargerThatHasFailedAsAWholeIsIdle` charges through the fault for 2 s | The old one was wrong: it demanded [H91](H91-charger-fails-as-a-dip-begins.md). Every assertion is kept, and a new test holds the other side. It waits for `windDown` itself, so no test would fail if that grew |
| 466a2ad: "a device takes any lease that it is given" plants its 24 hours in `Shard.serve` | Overtaken, and as strict. The horizon's limit cut the old plant's lease, so no device was offered it. The lease, the edit of the device, the incident and the promise are the same. The checker blames only a plan that a device takes, so the shard's edit alone cannot satisfy it |

### The rest

| change | verdict |
|---|---|
| 4d88106: `TestAThiefCannotHaveAHomeSignASavedReportForAnotherDip` has dips 3 minutes apart, not 5, and is long only | No reason is given for either. The time does no harm: it is far over the 10 s that the rules look at. But **CI no longer runs it**, as it runs no long test of `apiserver`. The same goes for five more new ones, among them `TestALongRecordingGivesNoExclusionToAnotherDip`. S50's rule keeps a quick test in `shard` |
| 6c3b77a: N31's expected failure breaks three links, not five | Right for a test that must fail surely, and its demand is the same. The ring of five now has no test, so passing this one will not close N31 |
| 2c93890: H55's expected failure lost its mark, and a longer gap has one | Stricter. The old case keeps its numbers |
| The tests of B9, B11, O17, C21 and C23 lost their marks, as did those of B8, C73, N15, O2, O16, O40 and S13 | Stricter. Each keeps its case and its demand. Where a harder case took the mark, it is a new test |
| 45d968f undid 2e95931 | Its tests, and the guide's wait, are as they were before. N8's two have their marks again |
| The safeguard "looking ahead for a skip" follows the code | As strict. It takes out the skip alone, and the hold has safeguards of its own |
| db2f6b1: the fleet tests' cuts say what has expired | Right, as a real cut does. `TestOfAnExportAndARevisionThatOverlapTheSecondIsRefused` holds the refusal |
| `AddLive` is given `LastTime` in the tests of clocks | As strict. It lifts only a new limit, which those tests never had |
| afd0a6c, 313c83f: a liar leaves room for a signature, and lies in `Flattened` | Right, and no looser. Neither draws a random number |
| `TestANodeThatTheAuthorityHasNotSignedForGetsNoHomes` also reads the remedy | Stricter |
| New arguments and fields in the rigs of `agent`, `device`, `refmeter`, `shard` and `shardserver` | No demand changed, and each default is the old behaviour |

## S57

By the author of the change. [Another reader's verdict](#from-46d38d0-to-0070ea2) is below.

| change | what it is | what was tried |
|---|---|---|
| An earlier response stays in force beside a fallback's line, while the home asks for exactly that response's watts | **The checker was wrong** ([S57](S57-share-raised-beside-a-thiefs-plans.md)): it forgot that response at the release, or at the next record of power. The sums in force can only be higher. A grant of no more than that response is no longer a raise | Four new stories, two of which fail without it. All the older ones pass unchanged |

## C61's refusal

The table is by the author of the change. The verdict below it is by a reader who wrote none of it.

| change | what it is |
|---|---|
| `TestAShareFallsInAnOutageOnlyIfAllItsFallbacksAreKnown`, now `TestAShareDoesNotFallWhileItsShardIsAway` | Overtaken. One case demanded that a share fall while its shard is away, which is [the bug](C61-smaller-contract-confirmed-unheard.md). Both keep their faults, and now demand the refusal, the old share, and that the share can still grow |
| The case `contract` of `TestALendersShareShrinksWhileItCannotBeHeard` | Overtaken in the same way. Its scenario is the same. Its look demands the old share as sold, and no more than 105% of that. The case `block` keeps its limit, and also looks at what is sold |

**Both are accepted.** Each old case demanded that a share fall while its shard has no majority. To the API that looks just like a shard at work across a partition, so no system can pass those cases and keep promise 5. No fault, time, workload or seed changed, and nor did the checker.

- The first is stricter: it names the status and the reason, in both cases.
- The case `contract` allows more watts than it did, since more stays sold, and the same 105%. It no longer shows that a borrower cuts a loan from a lender that it cannot hear. The case `block` does: with that cut taken out it fails, at 139 kW for a limit of 110.
- The case `contract` passes with `checkInTouch` taken out. By reading, the change then waits in vain for the shard's limit on fallbacks. The first test looks at the refusal itself.
- No promise is withdrawn. Changes are promised with two of five nodes down, or one zone, which leaves every group its majority: [that was tried](C61-smaller-contract-confirmed-unheard.md). The guide's advice to lower a share that is short cannot be followed while its shard is away, and the guide says so.

## From 46d38d0 to 0070ea2

By someone who wrote none of these changes, and by reading alone. It covers every changed or removed line of the checker and of the tests.

| change | verdict |
|---|---|
| 56c91f1: S57, above | The checker was wrong, and is now stricter. The old response is kept only while the home asks for exactly its watts, so it can excuse no rise. A line that happens to ask for the same counts too much, never too little |
| 2516540: `capacity` leaves out batteries at the foot ([C100](C100-checker-counted-waiting-batteries.md)) | Stricter |
| 2516540: `contained` does not demand them beside static loads | The old check was wrong: it blamed liars for a gap that is there without them. **The new one is not as strict,** since the old one also failed where liars did widen that gap. One history cannot tell the two apart, so C101's expected failure holds that case, and must stay. The allowance lasts a lease, though a check-in would usually do. It was not narrowed |
| fe05105: `TestALoanComesBackAsStaticResponsesEnd/droop` adds up the devices' `armed_w` | The old one was wrong since C73, which rightly lowers the region's figure with no loan out. As strict about the loan: the sum is of the same floors that the region's figure had when the test was written, at the same times and limit. The region's own figure is now judged only at the end |
| 726e61f: `TestARelayedChangeIsNeitherRepeatedNorCalledRefused` | Overtaken, and stricter. A named suspension must now succeed, where a 503 was demanded. One with no name must still get that 503, and neither may undo the resumption |
| 5bf45a7: B11's `TestAFalseTripWithNoDateIsInNoRecord` is two tests | Stricter. Both dips keep their scenario and demand, and have lost the mark |
| 0d6bb37: H57's `TestLateEquipmentWhoseMeterShowsNoChangeIsNoLongerOffered` has all five cases | Stricter. Its mark could hide a failure of the other four, but `TestNoPowerMeterExcusesAResponseThatIsSecondsLate` plays those with no mark |
| The tests of O65, H55, C20 and C74 lost their marks | Stricter. Each keeps its case and its demand, and a harder case that took a mark is a new test |
| 2e90f8f: heavy tests left the quick run | CI still plays each. All are in `virtual` or `apiserver`, where `race-virtual` plays their quick form. `virtual` plays the long form of the first, and since 520e6e2 `long-node` that of the second |
| An attempt at [C73](C73-plans-at-the-foot-count-in-full.md) loosens `contained` for switched loads | **Not taken.** The check that it changes is not wrong. See that page |

## The tests changed with H110 to H116, and with B110

By someone who wrote none of these changes.

| change | verdict |
|---|---|
| 3e57459: "a silent sensor ends the activation" | Accepted. The old one demanded the short report that is H115. No offer after 1 s is still demanded, and so is the early end, at an exact time |
| 5ae65b5: the rig's battery has a `Recall` | **It was not as strict.** With that method taken out, `TestALongGapIsPaidOnlyIfTheEquipmentIsFoundStillHeld` and `TestAGapOfOverThreeSecondsIsPaid` fail. Chargers had none, so it hid [H120](H120-charger-released-unseen.md). Accepted now that every driver has one, which the compiler checks, and a test of its own. The rig's look still cannot fail apart from its release |
| b914282: `TestAnOverrideAsTheLinkHangsIsNotPaidUntilTheReadTimesOut` lost its mark | Stricter. It keeps its case and its 1.1 s, and the mark went to a new test with 0.3 s |
| b914282: `TestAnOwnersLimitEndsAResponseWithinASecondOnASlowLink` starts its agent itself | Accepted. It also lowers the probe's time from 600 to 300 ms. With 600 the battery is not offered, so the test fails before it reaches the limit. The link's delays and the limit of 1 s are the same, and it still fails with the old pause between reads |
| e00e6ba: `TestAFolderKnowsWhenTheEquipmentWasLastHeld` | Stricter |
| a5ea505: `TestARefusedDipIsKeptAsARecordingToImport` has another scenario | Accepted. Its old dip is no longer refused, and `…ThoughTheSparesClockDiffers` now demands that event with no mark. The new one is still refused, and every demand on the recording is the same |

## The planted bug that outlives its sustain time

`TestPlantedBugs` failed once in CI, at c06695d: the incident `stuck-sensors` passed with that bug planted. Only three of its homes stick low early enough, and each shows the bug only if it happens to hold a share then. In 24 plays, one to three did.
The bug is now planted in a new incident, `many-stuck-sensors`. Four homes showed it in each of 24 plays, and 24 plays without the bug passed. The edit and the check that must break are the same, and `stuck-sensors` is still played as it was.

**Second reader, who did not write the change: accepted.** The old test was wrong. It demanded a breach that its incident gives only by chance: the three homes showed it in 23, 19 and 8 of the 24 plays, and none in all.
The new one is as strict: the edit, the demand for `owner`, the lease and the sustain time are the same, and no limit of the checker changed. All 24 plays broke `owner` alone, each in four homes, with the old message.
The new incident has no dip and no lossy links, but the old one still plays those without the bug. This rests on the diff and the logs of those plays and of CI, which were not played again. The failing play left no history, so its cause is inferred.

## C100's narrowed allowance

By someone who wrote none of [this change](C100-checker-counted-waiting-batteries.md#the-allowance-is-narrowed). **Accepted.** The check before it was wrong: it passed C101's fall to about a tenth of the share in four plays of four, and the new one failed all four.

- **It is never looser than that check.** It excuses watts only where that one excused every battery, and never demands less than it did. Both were worked out at each judged answer of the plays below, and the new one never asked for less.
- **It is still not as strict as the check of 4872d94,** which demanded every battery. That one was wrong too, since batteries wait with no liar. Near the loads' peak all are excused, so liars who add to them only then are not caught. C101's test of two plays must stay.
- **The shortened history is rightly shortened.** The answers that it lost are those that the looser check should not have passed, and one of them, at 57 s, must now fail.
- **Guards taken out.** The doctored histories catch eight of ten changes: no allowance, twice it, no bound, no floor at the other homes' shares, a peak never or always in doubt, a look back of two leases, and old responses of any product.
  They miss a look back of one lease, since theirs is 5 s, and an allowance that goes on once the product is static again. Both lines are right by reading.
- **It did not fail now and then.** These are the tests that have liars and turn from static to droop, among the kept schedules, seeds 1 to 20 of each family, and the written scenarios. Each was played with goroutines free.

  | test | plays, all passed | least margin beside static loads, as a part of the share |
  |---|---|---|
  | Harsh 9700021 | 60 | 12% |
  | Slow 4100076 | 20 | 10% |
  | `TestLiarsAreNotBlamedForAllBatteriesThatWaitAtTheFoot` | 20 | 10% |
  | Fault 2, Slow 4100067, `TestOneHomeDoesNotHoldUpALargerDroopBlock` | 20 each | no answer is judged there, so nothing changes |

  Each least margin is the same as under the looser check. The three kept schedules also pass under orders 1 to 3, and C101's new test failed as expected 20 times of 20.
- **The default lease.** Ten plays of a change near a dip of 51 to 121 s passed. Eight had `claim_quiet` or `stay_in_bounds` liars, and five of those had answers judged beside static loads, with 8% or more to spare.
  The two checks demanded the same at each, so this shows no false alarm, and no gain.

## C171's demand for recovery

By someone who wrote none of it. The change lets a region end short by all the responses that faulty sensors keep running. **Not taken: the old demand is wrong only in part, and the new one is not as strict.**

- **Where the old one is wrong.** Promise 5 counts false responses, and nothing can end them. Once they are large enough, no system can reach 97% less one device. In Forgetful 4100075 they are 29% of the north's share.
- **Where it is right.** Promise 5 allows 105%, so false responses of up to 8% of the share leave room for 97%. The change excuses those too.
  Its own history that must pass has 5% of them and a report of 92.1%, where 100% is allowed and the old demand was 95%.
  The system does use that room: with 600 homes and false responses of 4.7% it ended at 100.0%. The old demand there is 95.2%, and the new one 92.3%. A system that lost that room would now pass.
- **The sum itself is sound.** Its histories catch five of six changes: any sensor, a true dip, ratings for responses, adding the device's rating, and no allowance. They miss counting a fallback's response, or one that has not begun.
- **What would do.** Excuse the false responses and one device, less 8%, and never more than the false responses. That is the old demand up to 8%, and the change's own in 4100075, which passes with it under orders 1 to 3. This reader wrote that form, so another must read it.

**That narrowed form, by a third reader who wrote neither: not taken.** It is still not as strict. The old demand stays, and [C171](C171-two-stuck-sensors-left-a-region-short.md) is open.

- **It allows for one device twice.** The old demand already leaves one out, so 105% has room for it until false responses pass 8% *and* one device. The new one gives way from 8%.
  In doctored histories with nine false responses of 1% and a rating of 2%, there is room for 96% and the old demand is 95%, yet 94.1% passes. With ten there is room for 95%, and 93.1% passes. With five or eight the two demands agreed.
  The system needs no such slack: in 4100075 it fills the room to the watt.
- **Promise 5 does not rule out the old demand in 4100075.** The north needs 41.1 kW armed, or 55.9 kW in force, and may have 59.9 kW with its one rating. The fleet's limit then leaves the south 91.1 kW, which is 101% of its share. This is by arithmetic: no system that does so was built.
  The old demand does ask for more than promise 8, which allows each such home its rating. But it is surely wrong only where no system could meet it.
- **What was run.** With the new form, the schedule passed under orders 1 to 3, and in 12 plays of 12 with goroutines free. So it is refused for its strictness alone.

## B191's simulated operator

By someone who wrote none of [this change](B191-simulated-operator-replaced-again.md). **Accepted: it weakens no fault test.** This is by reading.

- The operator goes on only once every part of the replacement has been confirmed. Any failure before that is handled as it was.
- What it lets pass is a failed revision. At the end it settles every event of the run again, a lasting failure there still fails the run, and the checker judges those statements. No limit, fault or seed changed.
- A confirmed replacement that the cluster then lost could be hidden by a repeat, so here it is stricter.
- Replacements are repeated less often, but no test demanded those repeats. One whose own answer is lost is still sent again.

## Tests that changed since 4de064b

By someone who wrote none of these changes. Every line that a test file lost up to bfd9b66 was read. No test was removed.

| change | verdict |
|---|---|
| 0ef022d: `TestOnlyARelayThatIsOffByOurTimerIsReclaimed` gives a `Hold` in place of a press | Accepted. The old one demanded that a press with a round timer be ended, which is [H56](H56-opt-out-after-a-restart.md). The three timers and the demand are the same, and a new driver reclaims, as after a kill. It fails if `Reclaim` does nothing. Another's round timer is in `TestAnothersCommandWithATimerLikeOursIsNotReclaimed`, which lost its mark |
| 7b78145: `TestAGapThatBeginsBeforeAReadingShowsTheResponseIsPaid` lost its mark, and gained a `synctest.Wait()` | **It was not as strict.** The wait picks one of two orders, and in the other the system fails: without it, 25 plays of 1,500 ended the response early and paid nothing. Accepted now that `TestAGapThatBeginsAsTheCommandIsAcceptedIsPaid` forces that order, with the same gap and the same 98%, and is marked as [H55](H55-blip-not-paid.md). The changed test has a new upper limit, passed 1,000 plays, and fails without the fix |
| 0ef022d: `Reclaim` takes a time, in the rigs and in `TestOnlyASetpointWithOurTimerIsReclaimed` | Accepted. The demands are the same. The agent's rig now leaves a later timer alone, as the inverter's driver does, and its test gained a case |
| 10df6e0: `newPage` takes a context. The scripted charger can delay its answers | Accepted. Nothing changes for the old tests |
| Two tests of B124, two of B161 and one of C160 lost their marks | Stricter. Their cases and demands are the same. `TestEachDipInACutIsOneEventThoughTheSparesClockSteps` only moved |
| 22ca11d: the meters' rig takes one post at a time | Accepted. The real log does so too. It ends a data race in the rig, and fixes no order |
| 9e897fe: the fleet rig's revisions carry `Changes` | Accepted. The real settler's do |
| 5ed9090: `TestAStarvedLeaderServesABatchWithTheReportsThatItHadTimeToCheck` shares its setting-up | Accepted. The 20 homes, the clock and all four demands are the same |
| 8749fb7: `losingAnAnswer` can take another profile | Accepted. Its old callers get the same client |
| afb0040, which came later: `TestAStatementMadeJustAfterAnExportStaysReadable` abandons its dip | Accepted, by reading. The old one demanded the silent export that is [O168](O168-export-takes-a-dip-that-is-no-event.md). Its timing and demands are the same, and it now also demands that the export is first held up |

## The tests changed with S61 and B181

By someone who wrote neither change.

| change | verdict |
|---|---|
| de09c17: `TestARunOfRefusedContractsDoesNotShutOutAnEnrolment` has the authority as its caller | Accepted, and as strict. The code now asks who the caller is, and the test had nobody. Its times, its load and its demand are the same. With the enrolments' turn taken out it failed 10 plays of 10, and as it is it passed 40. The authority skips only the check of a token, which `TestAnEnrolmentThatWaitsEndsWithItsToken` covers |
| 22ca11d: the lock on two meters' posts moved from `dipsInACut` into `postTo` | Accepted, and as strict. `cutOffBesideASpare` is itself unchanged, and had no lock: two goroutines could write the books at once, which the log never allows. The lock is held over no sleep, so it moves no time and fixes no order. No scenario, limit or demand changed, and 58c253d only adds a test. The tests with a spare passed twice under `-race` |

With S63, the drill's thief sends `shard/enroll` in that call's new form, so that it is still refused for who sends it.

**Accepted, and as strong as before,** by someone who did not write it. The thief sends the same applicant, and names no token, which is its best choice: the shard then checks none.
`virtual.TestTheDrillForAStolenNode` passed, once. With the check of the sender taken out for enrolments alone, it failed with "201 devices are enrolled, and not 200".
With that check out and the old form it passed, so the change was needed. The thief ignores the answers, so a later change of a call's form would blunt it unseen. The drill on real processes was not run.

## O168's change to `TestAStatementMadeJustAfterAnExportStaysReadable`

By someone who wrote none of it, by reading. **Taken: it is as strict.** The test needs a missed dip's reports to be exported, and got that from the very bug that O168 mends.
It now abandons the dip up to its last crossing, which gives the plan that it had before. Its sleeps, its count of exported reports and its comparison of the closed statement are unchanged. It also demands that the dip is named, with all its homes.

## The tests changed with H56, O130, O165, S80 and C220

By someone who wrote none of them. Every verdict is by reading: nothing was run.

| change | verdict |
|---|---|
| c704961b: `TestAFirstCommandWritesOverNoSetpointButOurs` | Accepted, and as strict. Our timer is now 9 s, so the case of our own setpoint has that. The demands are the same |
| c704961b: `TestARecallTellsOnlyOfOurSetpoint` | Accepted, and as strict. It still demands an exact state, now with the timer that is written |
| c704961b: `TestOnlyWhatCouldBeALateClipIsTakenForOurs` | Accepted, and as strict. Three cases still have our timer, and the fourth is a second short of it. Left at 10 s, the three would pass by their timer alone |
| d760869f: the audit's registrar looks for "began to enrol" | Accepted, and as strict. It is the same entry, written before the enrolment, in new words. It does not demand the new entry "enrolled", which a fault may lose |
| d760869f: the three tests of the audit log's entries in `apiserver` | Accepted, and as strict. Each still demands the exact entries or their exact count, now with the second entry |
| 1ae7c5ee: `TestARepeatUndoesNothingHoweverManyChangesOfItsKindCameBetween` moves from `fleet` to `apiserver` | Accepted. The fix is outside the core, so the old test could not see it. The new one has 2,100 changes for 2,098, the same demand, and a lost leader too. It is only in the long run, where the old one was expected to fail. The bound on the outcomes that are kept is now checked only with suspensions and revocations |
| f55aa93c: the drill's thief sends `shard/suspend` in its new form | Accepted, and as strong. The order is the same, and names no token, so the shard checks none. The old form would have carried no order |
| 1c8f70c8: `TestAFinishedHalfHourDoesNotFallWhenTheNodesAreSecondsAheadOfTheMeter` | Accepted, and stricter. It keeps 5 s, adds 30 s and a minute, and must now pass. C220's mark moves to a new test of two minutes |
| The marks of B112, B181, H55, H120, H131, H180, H181, O130, O201 and S80 are taken off | Accepted. Those tests are otherwise unchanged, and must now pass |

## The checks changed with format 3

Each was read by someone who had not written it.

| change | verdict |
|---|---|
| 4b7c53e5, 73bc82bd: both checkers allow a new response after a product's own release | Looser at first. aa484ef0 put most of that back. **Two cases are still looser than 01cbffce,** both after a release and then a second dip that begins no response. `sim check` no longer demands a timed response's load back by its own sustain time, and the promise check demands no hand-back until the activation ends |
| 43fd727c: a region's limit is the greater of two, and drawn schedules judge shortfalls | The limit was looser once most loads were back, until 73dff3c7. The check of shortfalls is new, but leaves V11, V13 and outages of nodes unjudged |
| eb7a350c: Growth's last two moves change places | **Weaker:** no drawn schedule empties a region. One kept schedule and one test still do |
| 131f56ca: line 23 accepts an id whose enrolment got no answer | **Looser,** but such a trial still fails line 51 |
| 773ce2be: `TestAFewWattsAreAskedForOnlyInAGap` lost its loads | Weaker. 13154181 restored them, and demands all that counting by ratings permits |
| ccbe2e82, a262ebf3: two tests of the meter count up to seven more samples | Accepted. Those are the calm that B532 needs |
| 5bd1fa11, 1d59e399, 11af576d, 1881dda1, bbdc09fc, ad876494, c8f361bc, 58f92784, 36f1b99e, 48d026a0, 1b7ce8ab, 79b5d28d | Each test demanded a bug, or relied on one. As strict |
| a6eb5878, 7a2cfcd5, 2f68768a, 3ccf8c16, 8e8b88de, 5942ec88 | Fitted to the new code. As strict |

## Those three, made strict again

The verdicts on these are [below](#a-second-reading-of-the-stricter-checks).

| check | now | what fails it |
|---|---|---|
| `sim check`, the hand-back | Load is back 75 s after its sustain time, however many dips follow its release | `TestLaterDipsDoNotKeepLoadOffPastItsSustainTime` |
| The second checker's | The same, and 45 s after its own product's last release | `TestASecondDipExcusesNoLateHandBack` |
| Emptied regions | `TestEmptyingSchedules` draws the moves in 01cbffce's order, at its times. The emptied region may be short until it is refilled, but must report that | [V805](V805-refilling-an-emptied-region-is-late-or-short.md) |
| Line 23 | 131f56ca is undone | `TestARecordNeedsAnIdThatAnotherAnswerGave` |
| `shortfalls` | It judges outages of nodes and dark homes by what they force, and allows nothing for V13 | `TestAShortfallIsReportedAndNoWorseThanResponsesForce` |
| The second checker's `power` and `endurance` | New: true power at each depth, and each product's endurance | `TestForgedProductsAndMoves` |

Some 500 recorded schedules were judged again, and none broke the new rules of `sim check`. The first bound for outages failed three of them, since it took a loan that was being repaid, or a share that had since shrunk, for reserve that must stay.

`TestSellingSchedules` adds rests between the products' levels, stand-downs, blocks over a standing share of 0, and rerating. It found [V801](V801-a-region-armed-in-a-dip-fills-late.md) and [V802](V802-a-region-stays-short-after-a-cut-and-a-rest.md).
No drawn schedule has a released agent's code. The promise check plays those homes, but not in `products`.

## The checks changed with the fixes of pay and of stale nodes

Each was read by a tester who had not written it.

| change | verdict |
|---|---|
| a627792d: static begins at 902 s, not 900 | As strict. At 900 s the assertions pass too, and only the guard fires |
| 5696fe0e: `FileEarnings` needs no fence | Accepted. It changes no state, and what it files is found by its checksum |
| 09fc19d0, 5696fe0e, e2219a60: the tests of K24, B415 and O547, and `TestTheHomesPartsAddUpExactly` | Fitted to the new code. As strict, and B415's is stricter |
| 9ed8b944: a disowned mover loses its largest share, not what it held | The new test had demanded more than line 240 promises. It still bounds the loss from both sides, to 5% |
| d651bbb2, 90a56d7f, bbf235b2, 9acf49f6: marked tests were moved | Unchanged |

## The checks changed with the scores' and the records' fixes

| change | verdict |
|---|---|
| 12c81086: B585's marked test of the device now tests rule 15 | Right. It had never passed, and asked for what that rule forbids. The new one bounds the way back from both sides |
| 22adfd11, fa490567: the marked tests of B403, B404 and B412 moved, and two methods became helpers | As strict. No assertion changed |
| e1ca86eb: a hand-over's headroom is tested under a product that allows 20% over | As strict. Its figures are the same, and `static` has exact ones of its own |
| 9e0f6409: the new test of every preset plays `droop` with batteries, and `gb-static-ffr` with no drift | Narrower than its name, as it says. The rest is kept in marked tests. It has only sound fleets, so it could not find [B841](B841-a-second-timed-event-owed-nothing.md) |
| cf397531: a reader keeps exactly 1,145 of a liar's reports, where it kept at most 300 | Right. The old limit was under what an honest home may save, and the new one is exact. No test measures a bundle's memory |
| 0449466e: 10,000 reports pass the allowance, where 3,000 did | As strict. The assertion is the same |
| c3941dd1: a liar's bound includes a timed response from 25 mHz over its trigger | Looser for a liar, by what an honest home can truly give. The bound on linked events is unchanged, but no test had a chain that passes it: [B842](B842-overlapping-reports-earned-a-time-twice.md) |
| 879dd052: an empty report under a plan with no share is not `delivered` | Stricter, with a history that fails it |

## The checks changed with the fixes of clocks

Each was read by a tester who had not written it.

| change | verdict |
|---|---|
| acd903e0: a recording that begins 2 s before its dip, after a hole, is not scored | Accepted, as a change of behaviour. Its samples are those of the row that demands no score for one file, so [K23](K23-a-cut-recording-is-scored.md) cannot be fixed unless one row is reversed |
| b4859e8a, 4c3aefde, a4e2f31a: two helpers import 5 s more calm | The assertions are as strict. But the failures were true: recordings that the last release scores have lost their pay factor, and the upgrade has a step for that |
| cb1b340a: the test of `Meter.Recordings` is deleted | Its field is gone. It also backed a step of the upgrade guide, which no longer worked, and is now rewritten |
| 862fdd03: one test replaces the marked tests of B8 and B100 | Stricter where homes report: it demands the date and a score. It demands nothing without them, which stays a known issue. Its one square dip hid [B872](B872-a-shallow-dip-was-dated-early.md) |
| eda1a3ce: the meter's token reaches `meter/undated` | Accepted, now that [S870](S870-a-meters-token-held-up-backups.md) is fixed |
| d3d3cc4f: B301's new test sells 20 s later | It also demands the samples, and so is stricter |
| cb1b340a, 62f514d8, 469f54ca, 5a1bfdea, c83ec4d2: marked tests were moved or unmarked | Unchanged |

## A second reading of the stricter checks

| change | verdict |
|---|---|
| 8df8cefc: `owedAt`, in `rescue` | Stricter in what batteries owe. **Looser** in excusing any answer of 0 W. It is now excused only if it was asked for before the homes were last listed with shares |
| 568a0fdc: `emptied` | **Looser** than it said: it counted departures, so a region that always had homes could be excused. Some move must now leave it with none. It still excuses the 45 s before the first home leaves, even with no dip |
| 568a0fdc: outages and dark homes | Stricter. Outages were not judged, and dark homes' shortfalls failed nothing. `heldUnheard` is bounded for each home |
| d8b69169, f4bba67e, and the month's rule in 8df8cefc | Stricter |
| a91cf787: hand-backs, `power` and `endurance` | Stricter. A timed response's 75 s now run from its endurance alone |
| 9a6217e9: two more families | They only add. But their marks failed whenever a commit shifted the timing, and hid any other failure of a marked run |
| 8ae33ada: the half-hour preset's pairs are left to the audit | **Looser:** CI played no pair with that preset. Undone |
| 32d727cd: C623's mark came off | As strict. No assertion changed. It passes by its early return, and two new tests say which sales wait |
| 60c9d0c4: the steps of C624's test became two helpers | As strict. Its times, homes and bound are the same |

Those marks are replaced. In some seeds, `openShortfalls` lets one region be short between given seconds, by a bounded amount, and all else is judged.
| b8680026: B621's test sends `Partial: true` | The assertion is the same, and the command line sends that. A program that copies shares and omits the header still vouches for them, and no test now objects |
| 9e8df9d7: a forecast's test passes `Minutes.Add` an empty schedule | As strict |


## The checks changed with the fixes to prequalification and restores

| change | verdict |
|---|---|
| 03aaac89: the marked tests of O520 and O530 became cases of one test | Stricter. Each demands a refusal and its reason, whatever the power. The fleet is now batteries alone |
| 03aaac89: the ramp's file name ends four minutes later | Right, for 1,050 s. H415's test moved unchanged |
| 03aaac89: the new case "played badly" cuts the region's share | Wrong. Its homes answer as they are told, so it demands a case of [O910](O910-a-stood-down-test-is-filed.md). Not yet replaced |
| 1173b8a1: a log is within 0.5% of what was given, where it was 2% | Stricter |
| 167fd9dd: O408's fake shards answer `Extract` | As strict. The assertion is the same |
| c79b96ab: H419's test asserts the power and the frequency | Stricter |
| f67f08ea: the case "lost" of O701's new test is marked | Right. It has never passed, and the mark names its failure. No test shows the part that is fixed |

| change | against the commit before | against d134ffbf |
|---|---|---|
| 4cc077dd: `openShortfalls` | Stricter: the rest of a marked run is judged. But **its bounds hold only for a breach's first tick**, since an unbroken stretch is one breach. One that begins in the window may grow to any size and length. Nothing fails when an entry is stale | **Looser** for Product/29, which had no excuse. Emptying/9 is new |
| four more entries in it | **Looser:** four true failures now pass. Selling/7 reaches 3,850 W and passes a bound of 3,000 W. It is also [V950](V950-a-region-that-shrinks-as-it-turns-keeps-no-plans.md). Growth/9 gets 16 s for a breach of 0.4 s | **Looser** for Growth/9. That checker fails the histories of Selling/7 and 9 too, but they were not played. It did not judge Product/7's moment |
| 31705c2a: `emptied` | Stricter | **Looser:** no emptied region was excused, though none was drawn on purpose |
| 8c00fa58: `owedAt` | Stricter | Stricter in what is owed. **Looser** in excusing one early answer of 0 W |
| 8f7c30d8: H40's marked test is replaced | **Not as strict for one home:** nothing now shows its loss at 1 s. Stricter for a total, which promise 10 bounds: it is held both ways, against true energy | The same |
| cfb2ac70: reports from memory | **Looser,** as the fix needs, past a failed disk. Also looser than it needs: reports are compared by id, so two may share a number on a sound disk, and the agent's check does not demand the wait of 10 s. Stricter in that each report on disk must be sent | The same |
| de48042f: a failed disk | As strict. H534's test moved unchanged, and `dead_disk.txt` pins the new behaviour | The same |
| 0dcb85fe, cb61e80d | Stricter: they only add assertions | The same |
| fa417bc2: a remainder's end | **Looser** after the sustain time, and rightly, by rule 13. It takes that time from the device itself, so it would miss one that is too early | The same |

The bounds in `openShortfalls` now cover the whole of each breach, with its peak and its end, as their reader asked. That change had no reader of its own. Six true shortfalls still pass there until their bugs are fixed.

## Those excuses, taken away

Their reader's verdicts are [below](#the-checks-changed-with-the-fixes-to-turns-floors-and-shortfalls).

| check | now |
|---|---|
| `openShortfalls` | Deleted. Its six schedules pass the whole check, and are kept |
| `emptied` | In the same time, the region may lack only what its homes cannot give, without those that have been asked to leave or came in the last 4 s. `TestAnEmptiedRegionMayBeShortOnlyOnceItsHomesAreAskedToLeave` has a history that passed before |
| `owedAt` | No answer of 0 W is excused. `rescue` waits for every node to report some reserve before it dips a new cluster |
| an unfinished move | It still fails the run. The history now has the homes that had come, so they are judged in their new region |

## The checks changed with the fixes to sales, gates and `call-homes`

| change | verdict |
|---|---|
| b81f7d62: the plain model keeps lost products | Stricter. It demanded B613. A withdrawn sale may refuse a block, as its share of 0 did before, and a lost auction no longer may |
| a77c033a, 9f75982a: the test of suitable homes is given `Lasting` | As strict, with the same figures. B751's test demands exact offers, where it had a bound |
| e11c7636: a file vouches only for a whole contract | Stricter: each key is left out in turn. The old test demanded B621. Those of B612, B613 and O614 keep their first cases |
| 8d6e8df8: the tests of O401, O575, O576 and O622 | The first two are only renamed. O576's also counts activations, and O622's reads the seat's birth too |
| 3a7773fd: the tests of O5 and O164 run `call-homes` | **Looser,** as the fix needs: the operator takes a step. Stricter in judging the whole run. Neither has a restore that ran before ([B1150](B1150-call-homes-doubts-nothing.md)), or only some homes ([O1151](O1151-some-homes-are-locked-out-unsaid.md)) |
| 4f41e134: "played badly" lowers ratings | As strict. Its old fault is now a case that must be refused. "It is stood down" sets a share of 0, and does not disarm |
| 31a1e34b: one person may hold 256 sessions | **Looser** for one person, as S725's fix needs. The total, the other's session and the rate are held as before |
| e086948b, 0316fbe9: the tests of S2 and O53 moved, and the gate's signature | Unchanged |
| c3d60cd3: `onlyDisksUnread` | As strict. It takes one line of the decoder's, and only after an unread disk's |
| 80a42db5: reports from memory | Stricter, in both of the ways that cfb2ac70's reader asked for |
| 98907a3b, a03567bc, 29c8df7a, 9ecd504f | They add cases, or follow a signature |

## Endorsed replies

Only the last row is in the product: the rest are of [the variant](../endorsements.md). By a reader who wrote none of the changes. The restoring of the two drills, and the two tests of H1161 and S1160, are that reader's own.

| change | verdict |
|---|---|
| virtual `TestTheDrillForAStolenNode` and `TestAStolenNodeIsShutOutWithNoHomeTouched` use credulous homes | **Looser:** no test then took today's agent through the guide's steps. Both now run with either kind. Homes that prove their requests leave the thief, so for them it need only have heard one. All four pass |
| audit `TestTheDrillForAStolenNode` uses credulous homes | As strict for released agents. On real processes, no test plays the drill with today's |
| `TestAStolenNodeCannotMakeTheFleetLetGoAtOnce`, and three tests of `apiserver`, use credulous homes | As strict. Each needs a home to take a thief's plan, or a shard to serve a request with no good proof, and only a credulous home allows that |
| `TestOnlyAHomeThatKnowsNoSeatsHasItsSignatureChecked` expects one check for each home | As strict: the counts are still exact |
| `proofOf` expects the new flags | As strict, but for `trusting`, which it copies from the request. `TestAThiefWhoCameFirstCannotKeepAHomeFromItsFirstEndorsedReply` demands that flag |
| the field rig, `TestANewCredentialTakesOver`, and the mark taken off `TestTheFleetKeepsToItsContractWhileANodeIsStolen` | Stricter |
| 0ed447a1: a checkpoint with more energy no longer outranks a finished report | As strict, by reading. One energy is still demanded, and it is that of the report which was saved. It applies only if the home kept its power and its disk from the activation until it sent that report. No doctored history tests it |

## The checks changed with the fixes to turns, floors and shortfalls

By a reader who wrote none of the changes. Only the first was run again.

| change | verdict |
|---|---|
| 2487d05e: which sales wait for a turning shard | **Was looser** in one row: "less from now on" no longer waited, and demanded nothing of what the shard takes. The old schedule's watts now count too, and it passes. The other rows are as strict |
| a1d86ad3, 5ccf1043: late floors | As strict against counting twice, with exact totals. **Looser** for a late shard that misses the second question: it is left out, as the fix needs |
| 0f8835dd, b631be73: K61's test asks `Holder.Outlast` | As strict: half of the share outlasts the lease, not a watt more, and what is taken fits beside it. The virtual test allows one home's rating |
| 5f0d920f: `openShortfalls` is deleted | Stricter |
| 528c3afe: `emptied`, and an unfinished move | Stricter. The window is the same, and the amount is now bounded |
| d9d08a87: `owedAt` and `awaitPlans` | The judge is stricter. **The story was looser, until 2ddac658:** once every home has a plan, a node may now report 0 W for the rest of the 30 s, where the last such answer before a dip used to fail the run. The cure is to wait for the plans, and then at most 2 s for the reports |

## Scores, and droop's batteries first

By a reader who wrote none of the changes. The restored tests are that reader's own.

| change | verdict |
|---|---|
| `TestTheReserveHoldsThroughDrift`: batteries' duty under droop is 0.6 to 1.0 | **Looser.** The upper bound is now the whole offer, as the new policy needs. The 97% was no longer demanded of a large staircase: `TestAStaircaseHoldsThroughDrift` does that, and passes |
| Droop tests that were not edited, but whose loads now hold little or nothing | **Looser, and restored in part.** With weak batteries, the tests of a shrinking or turning share and of silent responses pass, as do two schedules in `TestFaultsStrikeAStaircase`. The tiny region fails ([C1180](C1180-a-tiny-droop-region-with-weak-batteries-is-short.md)). The other drawn schedules, and the scenarios of swaps and passing shares, are not restored |
| `TestADroopShareThatNeedsHeatersIsPaidInFull` went from 300 homes to 800 after it failed | **Looser:** a workload was enlarged to pass. The small case is kept as an open part of C770 |
| C770's marked test plays loads alone and the small region together | **Looser:** loads alone satisfy the mark, so nothing guards the small region. Not restored: a mark of its own would be unreliable, as it failed in none of four traces in one run, and one of six in another |
| C171's marked test sells static | **Looser for droop,** where that case is no longer played. Not restored |
| `TestSwitchedLoadsArePaidInFullUnderDroop` gave way to the mixed cases of every preset | Stricter, as the same scenarios must now pass. But batteries carry them, so they say nothing of loads |
| `shrinkBesideAFalseStep`, `TestOneStuckResponseDoesNotHoldUpASmallerDroopShare` and `TestLargeSharesLeaveASmallRegionOneAtATime` halve the batteries' offers | The limits are as strict. But the second test's seeds were chosen to show its bug with whole offers, and nobody has shown that they still would |
| `armedLiar` and `liarOnTheFirstStep` ask twice | As strict: the liar must still get a share |
| `checkPay` and `scored` draw the band again; `paidForClaims` takes its depth from the event | As strict: the expected figures are the same |
| The marks came off B843's and the batteries' tests; `TestSwitchedLoadsFollowTheDroopLine` has a second fleet | Stricter |
| K23's first case was to be scored, by the homes' testimony | **Looser** than line 97. Restored: `TestNoTestimonyExcusesAGapInARecording` |

## Rests, and homes' records

By a reader who wrote none of the changes but the last.

| change | verdict |
|---|---|
| 1790d992: the device's onlooker allows a boot count that is not on disk | As strict, but for what H890 needs. Only a request for no plan may have one, with a backlog and a disk that has been dead for 10 s. Numbers must still rise within a boot, and above every count that was on disk |
| the set-up of two tests of H70 and H724 moved to helpers; the marks came off H721, H723, H724 and H890 | As strict, or stricter |
| f33ac3e4: `TestALoadIsShedAtMostThreeTimesInAnActivation` renews its plan; the onlooker accepts a rest | As strict under the new rule. A rest must be a line's, at no power, and after 4.8 s |
| 8e9475ec, 97eaed0d: both checkers accept a rest after 5 s, and demand one by 16 s | Stricter for a plan's lease. **Looser for line 5,** on purpose: a silent home owes nothing more once it has rested, and neither checker sees [C1200](C1200-a-silent-share-is-lost-in-a-rest.md). A marked test now does |
| 24468cb4: the onlooker lets a response keep its own moment through a later dip | As strict as the promise: the end is still within 75 s of the sustain time. A new test demands the exact moment. Two faults planted in `ending.release` still fail the onlooker |
| 88870a62: a shortfall need not be reported while its homes' requests have no reply | **Looser,** but only in an outage, and by what those homes lack. Promise 2 allows that much, and two doctored histories fail beyond it. A reply that was lost excuses as well, and an outage includes its recovery, up to 30 s after the fault. Not restored |
| the onlooker counts a low reading only once the median can follow it | It had failed a sound device after 829 runs, for a rest that ended in a fall's first 100 ms. The readings are the same, and a rest after 4 s still fails. It has had no second reader |

## Movers, armed time and the call of homes

By a reader who wrote none of the changes.

| change | verdict |
|---|---|
| ebe57c45: `TestSoldTimesFollowContractsBlocksAndDeclarations`, and new types in four files | Stricter: the same static times, and the droop times between them |
| ebe57c45: `TestALaterStaticTimeTakesInNoTimeThatIsPast` | As strict for past time, and its 60 changes reach the stored bound of 32. **Looser for the query,** on purpose: only the books' own bounds limit it now. A month of many blocks in many regions was not timed |
| f4a207b4: a date that may have been heard late now leaves the home in its old shard | As strict: one owner and the doubt are still demanded. No case had the more precise date that the commit is about, so one was added |
| 509f4a35, 3272807a, 3ab91495: a count of activations, and new arguments | Stricter, or the same |
| ff7f0a87: B1150's marked test became one of the refusal | **Looser:** the bug stayed open with no marked test. It has one again. The refusal's test now also demands the status's remedy, and passes its serial by hand |
| 2ddac658: `awaitPlans` waits 2 s at most for every node's report | Stricter, by reading. It is the cure that d9d08a87's row gives |
| 2a3452b3: a planted bug follows its line to `crossingByShape` | As strict: the same edit, and it is still caught |

## Two marks on drawn schedules

By a reader who wrote neither. Each marked run was played at 03685603 with its mark and without it, and its seed under the other two of orders 1 to 3.

| change | verdict |
|---|---|
| dd9cd751: `TestGivenUpSchedules/20` is marked as V1195 under order 1 | **Looser for that one run,** whose failure is the system's and is still open. No limit, seed or workload changed. The mark demands the whole list of shortfalls, to the watt, so a pass or another shortfall fails it. It would hide a failure of another kind. Without the mark there is none: only 41 W for 0.75 s. Orders 2 and 3 pass |
| 2a030ebc: seed 9 of `TestGrowthSchedules` and of `TestEmptyingSchedules` is marked as V805 under order 2 | **Looser in the same way, for two runs,** though its subject names one family. Without the mark each fails only by 593 W for 0.19 s. Both pass under orders 1 and 3. That V805 is the cause was not traced again |

## Looser checks, put back

By the author of the fixes to C1180, V1195 and V1231. The next table has their second reading.

| check | now |
|---|---|
| the heaters' test of 300 homes | Restored beside the one of 800, with all six traces. The planner was wrong. One trace still fails under order 1, and is marked |
| C770's mark | It covers only cars |
| C171 under droop | Its first scenario is played again, and passes, since cars seldom hold shares. With loads alone it fails, and is marked |
| droop schedules without a staircase | `TestStaircaseSchedules` plays the droop seeds among twelve families' first twenty again with half the batteries, and the scenarios of swaps and passing shares. One run failed for a time, as V1381. The other fixed droop scenarios are not played so |
| V1195's marked test | It also demanded that homes which withdraw are replaced while a shard relearns. It is kept unchanged, marked as K65. The new one allows only for what homes withdraw |
| 8f7c30d8: one home's loss at 1 s | Restored, and still marked as H40 |
| fa417bc2: a remainder's end | The onlooker now works out each sustain time's end itself, and demands the same of the device |
| 982560db | Left. The old check failed a sound device, which cannot see a fall before its median does |
| c3941dd1 | Left. An honest home can truly deliver for that long |
| 8e9475ec, 97eaed0d | Left. The product rests on purpose, and the loss that this can cause is [C1200](C1200-a-silent-share-is-lost-in-a-rest.md) |
| 88870a62 | Left. No leader can report what no request has told it. Its excuse for a lost reply is still wider than that |

## Their second reading

By a reader who wrote none of them.

| change | verdict |
|---|---|
| 83ccc61d: V1195's test is split | As strict. The old test is unchanged, and passes once no offer drifts, so what fails it is K65. The new one excuses only the watts that homes withdraw. It fails if either of the fix's first two rules is taken out, and the ceiling's test fails without the third |
| bd2d4d70: the marks leave C1180's test, the drill and `TestGivenUpSchedules/20` | Stricter. No limit or seed changed, and all three pass |
| bd2d4d70: the small region leaves C770's marked test | Stricter. Its six traces must pass, where a failure of the cars hid its four |
| 47307437: `small,slow-fall` is marked under order 1 | **Looser for that one run,** whose failure is the system's and is still open. This mark demands the error's figure |
| dfbc5eec: `TestStaircaseSchedules` replaces `TestFaultsStrikeAStaircase` | Stricter, by reading. It has both earlier plays, with the same mix, and demands a timely recovery of them |
| dfbc5eec: C171 under droop | Stricter, by reading. The static test is unchanged, and two are added |
| a445d25d: H40's test and the sustain time's end | Stricter, by reading. The test is the one that 8f7c30d8 removed, and the onlooker only gains demands |
| 902d1c6c: B1212's test | New, and no other check changed. Three of its cases fail without the fix, and the fourth if the fix is applied too widely |
| 3c3e4190: O1211's test | New, and no other check changed. It fails without the fix |
| V1231's test shares its set-up with C1460's | By this reader, so not read again. Its steps and limits are the same |

## The door's, the alarms' and the books' moved tests

By a reader who wrote none of them. The other fixes to the drivers, the results, the shard's voters, the console and telemetry only added tests.

| change | verdict |
|---|---|
| 1a34cb23: S70's test loses its mark, and test connections get an address | As strict. Its body is the same, and so is that of N5's marked test |
| 61aff7c3: K45's test loses its mark | As strict. Its body is the same |
| e82261cd, 1a65e44e: K29's test loses its mark, and gets it back | As strict. The files are as they were |
| 44912707: two tests share the set-up of a missed dip | As strict. The steps and waits are the same |

## The tests of forgotten moves and of calling homes back

By a reader who wrote none of them.

| change | verdict |
|---|---|
| 840ecff5: one test replaces the marked tests of B1213 and O1041 | As strict, but it asks for something else. They wanted a score in doubt, and no `missing`. With one product the score is the same in either region, and a silent home is missing in both. The new test demands the caveat, its count and its energy, and none in two controls. |
| 35aa1f26: B1150's test of the statement loses its mark | As strict. Its body is the same |
| 35aa1f26: B1150's test for a new epoch is deleted | Sound. It demanded a means. A new unit test demands the assumed contract, the doubted tokens and each shard's gap. An older revision cannot be closed either, since its sale has another source |
| 13660f4c: O1151's test gives the shards' summaries | As strict, with three more cases. It drops the check that no home heard gives the warning, which O1211's test makes |
| e008c6a5: O311's test loses its mark | Stricter, by two assertions |
| c6ca83a4: S1047's marked test and another share a helper | As strict. The nodes are the same |
| a5c90fbe, 28a4a6e8: `close` takes the config, and O1372's test moves | As strict. The latter looks at the claim and no longer at the register, but also demands that no name is claimed |
| the real case of B1213 allows a wrong region that has the caveat | Looser, on purpose, since the region cannot be known. A changed status still fails. It would pass a caveat on every record, which the unit test's controls forbid |
| the real case of B1150 leaves the first roster unconfirmed | Sound. With it confirmed the call is refused, which `TestHomesAreNotCalledBackToARestoreThatWasConfirmed` demands |
| 74d70ee4, 6920a994, ac71ef2d: tests of turns are added, and `dividing` gets a variant that returns its config | As strict. No assertion changed |

## The tests of the fixes for upgrades, and three shared set-ups

By a reader who wrote none of them.

| change | verdict |
|---|---|
| 25caeb00: the stored revision's test gives its format 1 revision a file | As strict. It still demands that the records be read. The revision with no file has a test of its own, which demands the opposite |
| b8c8a289: the case `wide` expects O1471's refusal | Stricter, by that one step |
| b8c8a289: the new case `long` | Sound, but narrow. It judges only the fleet group, on the node that replayed least. It would pass if no shard or follower took a snapshot |
| c03a3258: V1231's shard test shares `leftOff` | As strict. At 100% the watts, steps, seeds and limits are the same |
| a03baa07: the tests of C1460 and C1461 lose their marks | As strict. Their bodies are the same |
| 6d2b92ea: B1371's test shares `settledWhileMoving`, and `group.cut` fills in the arrivals | As strict. The steps and assertions are the same, and the settler fills that field in the same way |
| 447a56b1: C1200's test | Left. It has the same cut, limit and moment, and gained a second case and a dip in which the ceiling is judged |
| 447a56b1: the liars | Left. They draw as before. Only `babble` states a false rest of its own; `claimQuiet`'s false calm counts as one too |
| a5891509: B440's and K68's tests | Left. They moved and lost their marks, and are otherwise the same |
| 7a438614: two tests of sold times in `fleet/sales_test.go` expect sustain times | Stricter. The edges, products and marks are the same, and two more fields are compared |
| 7a438614: `armedRun` in `shard/availability_test.go` passes a sustain time | As strict. The older tests leave it zero and assert the same. So they judge only spans that have none, as the previous format's do |

## Five marked tests, and V805's two marks

By a reader who wrote none of them, and played each of the five once without its mark.

| change | verdict |
|---|---|
| 9fdb71c2: seed 9 of the growth and emptying schedules loses its mark under order 2 | Stricter. The body is the same, and those two runs must now pass. As V805's page says, that mends nothing |
| c9cd8940: B440's test shares `noSuspects` | As strict. The scenario, the moment and the assertion are the same |
| c9cd8940: C1450's new test | Sound. It found 103 kW armed, and demands 180. It goes by what the cluster reports, and no dip follows, so a fix will need a test of what is delivered too |
| c9cd8940: B1451's new test | Sound, but narrow. It found 11 suspects. It does not judge the ended responses that come back into the ceiling |
| 7ef82908: V1511's new test | Sound. It has the drawn schedule's faults and demands. Its mark would accept any shortfall in the south |
| 7ef82908: V1512's new test | It shows the wait of 51 s, and has the drawn schedule's demands, without its rerating. **Its mark hides a second failure,** which V1512's page does not give: the south was also 173 W short, from 69.7 to 71.25 s. That is not traced |
| 78c39788: V1510's new test | Sound. It failed on `overshoot` alone. It stops at the first of its 16 seeds to fail, so the rest are not played until that one is mended |


## The score's changed tests

By a reader who wrote none of them.

| change | verdict |
|---|---|
| 2b622e83: "shares are raised without room" follows its line in `decision.room` | As strict. It lifts the same two limits, and must break the same promise. It was built and played, and is caught: 412,195 W where the limit is 409,500 W |
| 80d5fa7c: the fleet's test revisions carry `Sustains` | As strict. They copy one more field, as the settler does. No assertion changed |
| 74d70ee4, 5998f435 | They only add tests |

## The changed checks of format 4

By a reader who wrote none of them. Tests that only follow new types, or moved with their bodies, are as strict and are not listed. Every deleted test was traced to a successor or to deleted code.

**Looser, with no ruling**

| change | verdict |
|---|---|
| a5453efa: `TestDroopIsPaidInFullWithCars` | A fleet with batteries follows C770's ruling. Lowering its share from 0.42 to 0.4 MW after it failed does not. That fleet may sell 0.435 MW, and at 0.425 MW it loses pay, with an error of 3.3% and no warning. 0.41, 0.42 and 0.434 passed under order 1, as did 0.425 with the dip two minutes later. 566b9c17 gave heaters 15% of a line, and the test now sells all that it may |
| 7fedea3a: "unlike loads in a small share" | It demanded that 14,000 W from two heaters and two cars be refused, and now asks about 11,500 W. `Fit` admits any sum of loads, but the planner takes them as they come. With no batteries and no fault, 14 of 27 admitted shares rested outside 97 to 103% with 6 loads, 48 of 93 with 12, and 50 of 273 with 30. One was 12,000 W of 14,000. K59's ruling is to refuse such a share. 566b9c17 does, and has the case back: none of 33 is then outside |
| 8d358cb2, 7fedea3a: V1192's test | Heaters in the cars' place follow C770, and that test lost its mark. But the cars' new test has half the seeds, and a mark of 45 kW in place of 15, which is 21% of its share for its whole run. It is another product, so no old demand is lost, but that mark would hide much |
| a970bd1e: `TestNoKeptOrderHasTheNameOfAForgottenDevice` | A forgotten name now stays in its enrolment's page on each node's disk. The audit log on the same disks has always kept it. The known issues did not say so, and now do. No test as strict can pass |
| 3666628d: `TestAReportIsFittedInItsHomesOwnBand` | It stopped demanding that a report which fits in both bands be in doubt, and so would have let its record say `missing`. Restored |
| 22f2e04e: H724's false trip moved from 20 to 60 s before the dip | The reason holds: at 20 s the record is the same with no copy at all. `TestAnOldCardsCopyChangesNoRecordBesideAFalseTrip` now has that scenario, and demands just that |

**Following a ruling**

| change | verdict |
|---|---|
| 4016ee4b: a region that turns to batteries may be short | V1510, "fall short, and report it". It trades the 97% for promise 5, and [the promise check shows it](../promise-check/README.md#rehearsals-for-format-4). b4318f4e then mended the case of one dip, with a test that demands a whole region. After a second dip it may still be short |
| 923560a5: heaters take the cars' place in the shard's world and the staircases, and cars serve an eased line. e80b600d takes C171's mark off that | C770, "no cars on a line". C171's droop scenario was not mended: its sale is now refused |
| 923560a5: `TestSmallRegionsStayWhole` has 55% batteries under droop | C770, but wider than it needs. In each of five seeds that we looked at, some region's old sale is now refused. Yet 14 of 15 droop seeds still pass with the old mix |
| a5453efa: the marked tests of K28, K59 and C290; the ranking's test; two cases of an old agent's calm. 0910fa54 and cd3fcd0b: `amend` | Those rows, and the one on old agents. What may be sold is demanded in their place. K28's now covers every depth |
| a5453efa: the history's `batteries_only` comes from `admission` | Stricter, but the checker now takes that rule from the product. The second checker has its own |
| 8a80f53c: depth is no clue | B271. Stricter for a faulty sensor that read the true length |
| 8a80f53c: `castsDoubtOn` | B305, but wider than it needs: any saved report of a faulty sensor will do, whatever its shape. It permits only `unplaced`, and only for that home |
| 3666628d: cases of depth and of the poll demand `unplaced`; `misread_test.go` is deleted | B271 and B305 |
| 3c56d647, 456de66e: a second response under a longer plan | B1495. Each of the three rules demands that the first has served its time. The second checker's had no test, and now has one. It takes a fallback's time to be the shortest product's |
| d1f3794a: five tests of a mover's guessed region are deleted. K93's test gives the decision a copy. S1047's demands a word | B1371, B1213, B1481, K93 and S1047. With no copy the record now says `region_unknown`, where the guess was often right |
| 50d5bc49, 5aa48a36: after a theft, a rise waits for the thief's lease, and the liar's silent neighbours return | K31. One silent home can now hold up a change for that long |
| 412ad506: "over both" is 161; the plain sum bounds cover | The score's band over both contracts, and B755 |
| 29a2762b: a current that may be a sum | H593, "only switch it" |
| 75804adb, 0b00d975, 3322e4bc, 4373d5be: the marked tests of H14, H40, H55, H70, K16, K92, B60, B302, C8, C170, K24 and B402 demand words | They are unknowable. Most also bound the error by what is said |
| e977ca3e: eight kept schedules have marks | "Keep them". Four need not show. V1602 to V1605 are new names for shortfalls that the list already had |
| af519b63: `TestSiteSchedules/9100001` is kept with V1190's mark | Looser than a failing test, and **not traced**: it has that name only by its likeness. The mark is of 10 kW for 5.4 s, and need not show. V1607's mark was stale when it landed, and is gone |
| 9d55a11b: the console's long block is booked with `--oversell` | C770. Its smallest regions may no longer sell droop, and what the page must show is the same |
| 566b9c17: the figures of what may be sold | C770 and K59. All are lower for the same pools. The unit test's whole fleet now has the 168 MW of batteries that the simulator's has |
| 99eeb35e: the tests of format 2's readers are deleted | As strict, since the readers went with them. The release that the bridge is built from has both, and `scripts/upgrade` still plays them |

**As strict, or stricter**

| change | verdict |
|---|---|
| 97c23dde: `capacity`, and the tests of floors | Stricter: one moment, and the fleet too. The plant follows a type, and there is a new one |
| e977ca3e: seven marks name a region, a time and a size | Stricter. V805's still spans its whole run, so it hides any shortfall of up to 10% there |
| d3579e67: `twice`, `thrice`, `wide` and `long` | Stricter. `thrice` is the old `twice`, and `wide` has few files for two restores |
| c9d1c6d4: three dips of a fast meter. a405788a: an event's end | Stricter. They had pinned errors of 40 s and 1 s |
| 9a94e49d: closing. a970bd1e: the replay of orders, and B1003 on nine nodes. d4c8840f: C1080's allowance is gone | Stricter |
| cf05f350, fb952c0c: C491 and V1381 lose their marks | Stricter. The bodies are the same |
| 6cfdaae8: `many_test.go` | As strict. Two constants and a method have new names |
| 4fe37904: a fuller checkpoint of a lost report | As strict. It may pay no more than the whole report, and the shorter one still fails |
| b4fae2a4: an owner's limit of the same reading | As strict but for that instant, where the home is right. 50 ms either way still breaks |
| 2a4275b0: a stood-down region's timed product | As strict. The event must now be as long as what is sold, and no other length passes |
| 8a529eee, 067b97d8: the plain sums | Stricter. One demanded a figure that cannot be known, and the other has less slack |
| 08de4a80: the two probes | As strict for every route that was checked before |
| a5453efa: `armedFleet` ignores one notice; `raises` is filtered in its test | As strict. The second was not declared. Only sales that were never checked before are left out |
| d8236faa, e5bc4048: stand-downs, previews and the console's rows | As strict. One had demanded the bug |

The second reader's own three changes to the second checker were read by the author of the bridge, who wrote none of them.

| commit | verdict |
|---|---|
| f47b19df | An owner's limit of the very same instant may end a timed response. That removes a false alarm, and excuses nothing a reading earlier or later |
| fbb3074d | A faulty sensor's report may be `unplaced` in any event that the live meter missed. That is **looser**, and follows the ruling on B305. It is wider than it need be: any fault of the meter counts, and the report need not be near the event. The rest of the commit is stricter |
| eeed2383 | A car that was responding may keep its share of a line for a lease. It narrows a rule that was new in fbb3074d, after a trial broke it, and has no forged history of its own. It is still stricter than at 631aee1e |

## The changes from 38fe2b6f to 476c330f

By a reader who wrote none of them, and ran nothing. Each verdict is from the code and the bug's page, and no failing history was replayed.

| change | verdict | was the check wrong? |
|---|---|---|
| a1975e5c: the share and the shortfall are read at one tick ([V1660](V1660-the-checker-mixed-two-shares.md)) | As strict. It differs only for a call that begins within a tick of a new share: looser if that rises, and stricter if it falls. The test pins the rise to a watt, and has no fall | Yes. It took the new share's shortfall from the old share, so that even an answer of 0 W would have failed |
| cc35804a: the mark of [V1661](V1661-heaters-that-refill-a-region-wait-for-shares.md) | **Looser.** It excuses one region of one schedule for 0.5 s and up to 5,300 W, and need not show | No. The region was truly short, by 268 W more than is allowed as the breach began. The system is not mended, and the cause is partly a guess. It is a known issue |
| 476c330f: a car that leaves in the instant of the release | **Looser,** for that instant only. The way back and its energy may then be as large as for a car that leaves just after. An owner's limit of that instant is excused too, which the commit does not say and its test does not play | Yes. The home reads the release first, and cannot know. A car that leaves 50 ms either way, with no way back, still fails |
| 0275e196: `TestUpgradeKeepsWhatCameAfterARestoredBackup`, for the last release | As strict. It demands success and a warning that names the doubted revocation. The roster must be the same at the end, and the two older releases must still refuse | Yes. Format 3 records the time of a theft, so there is nothing to ask for |
| 0b8958c4: `CoverAssumed` in the tests of declarations | Stricter. Every other field is still compared, and the flag is demanded both ways | It lacked only the new field. Those declarations give no cover |
| 8e3c9174: `maxPutOff` is 40 s ([N1670](N1670-a-false-storm-left-few-tries-for-a-new-key.md)) | As strict, since the test is unchanged. But it is **a margin, and no proven fix.** Homes have 80 s where they had 60, and still one try for each check-in. The failure was not traced, and any change of timing may redraw it, so a pass proves little. Its cost in a storm of over 40 s was not measured | No |
| 99e8d541: three more seeds of the plain sum | Stricter. The product was mended, and the model is the same | No |
| 08840d8c: the tests of the annals' moves | Stricter by one field | It lacked only that field |
| 058812f1: format 4's files are renewed | As strict from now on. The types only gain fields, but the old digests no longer check that these commits replay an earlier log alike. That is sound only while format 4 is unreleased | No |

The other changes to tests only add cases.

## The changes from 1c81c59a to 28b60079

By a second reader, who wrote none of them. `internal/sim/check` is unchanged. No mark was added or widened, and no kept schedule was altered.
Where a verdict says that a stricter test passes, the reader wrote and played it, in a commit of its own.

**Looser**

| change | what it no longer catches | was that needed? |
|---|---|---|
| ce3bd525, after 3d52e5fb: a load is shed 3 times in a hover, and 10 with wider swings | The fourth to tenth shedding, and a third within 3.6 s of the second, once frequency swings 25 mHz clear | Yes, for C770. But **the documented limit of three no longer holds.** It was no promise, and the guide, the protocol and the changelog now say ten. Ten can come within seconds. Both counts are pinned exactly, and the fleet's tests still demand three |
| db820450: pauses share that limit | Nothing that was tested. Its journal page said that a fourth pause ends a response, but it is the eleventh. Pauses are counted apart, so a relay can be worked about twenty times in a dip | No test held that limit. `TestAnEleventhPauseEndsAResponse` passes |
| 0aa7116f, 413f55bd: `laggard`'s tests | Two stories were lost, though all were said to be kept: a node that is cut off, and one that hears one peer slowly. A hold was rounded to the minute, which hid that each is now 10 s longer. A pause, and a site's return, may now make a node `late`. A starved node has 2 s to be named | `late` is the new design. The rest was not: the stories and the rounding to a second pass. In other ways they are stricter, since they judge every node's verdict at every tick |
| 0aa7116f: `TestOnlyANodeThatIsFarLaterThanTheOthersShedsItsLeading` looks after 2 s, not 5 | A busy or paused node that loses its leading after 2 s. It is stricter only for the starved one | No. A look at each second from 2 to 10 passes |
| d5c61c29: `TestTheBackOffEasesAsTheLeaseRunsDown` has a spread of 4 s | Any back-off under a spread of up to 3 s, which a million homes now get | The move was, but nothing took its place. `TestAShortSpreadLengthensNoWait` passes |
| eeb7a13b: `amend` has a third more homes in the south | Its largest static sale is 750 W a home, not 1,000, so it can be met with no cars. The small one's last change no longer moves the shares. Its droop is as tight in the south as before, and easier in the north | Only for that last sale. The small one still passes as it was, as `TestTheContractChangesInARegionThatNeedsItsCars`. Neither is the scenario of 631aee1e, whose last sale is now refused |
| 3ff8b185: a sale of droop is judged by the batteries' offers | That 900 W a home can be sold. The test now repeats the product's 85% | Yes, though it was changed after it failed: the offers drift. The 97% is demanded as before, and `sellable_test.go` holds the brief's sale |
| a843bebe: the second checker lets the fallback come back | A response by the fallback with no second `began`, if the last named that very fallback and the lease has ended | Yes. It was changed after a trial failed, but `docs/history.md` already said so. Its three neighbours still fail |

**New tests that demand less than their names**

| test | verdict |
|---|---|
| 94c8d4b3: `TestOrdinaryRestartsLetNoLeaseLapse` | Six of its eight cases with an empty disk bring the dead nodes back at 34 s, and allow lapses. They still demand every promise, every record and a full recovery. Asked for no lapse, **all six fail,** with 41 to 46 of 120 homes lapsed. That is the product's limit, which the known issues state. Two kinds of restart are not played with a loss of power |
| 69add6b8: the tests' clients send `Prearm-Oversell` | As strict, since the API refused none of those sales before. But the fault tests now take the path that is not the default. So they would not show a sound sale that is refused in a dip, a cut or an election |

**As strict, or stricter**

| change | verdict |
|---|---|
| d5c61c29: five gateways in five sends; the spread of a million homes; reminders in the host | As strict. Each pins a new rule as closely as it did the old, except that a spread of exactly 0 has become a range |
| 0aa7116f, 9e47dc85: the first storm on a slow link is judged | Stricter |
| 3299a2cd, 5d2b39ad, 5552cc1e, 80e125bf, 5b76c94e: V1604, V1605, V1661, V1070 and C1303 lose their marks | Stricter. The three kept schedules pass under order 1. C1303's limit rises from 93% to 97% less a car, in five cases. V1661 is not wholly mended, and its page says so |
| 5d2b39ad: a car of 7.36 kW is recalled. 3fd27879: a fleeting alarm is recorded | Stricter. Each had demanded the bug |
| ff7f68e5: one edit is kept. e3fa05de: a mover's offsets | As strict, and the second has three more cases |
| 306af795, cd1dd1a2: the spill's figures and words. 80e125bf: a region grows into one shard's responses | As strict, since each is still exact. They were not declared. One figure moved by 2 W with no reason given. A negative spill is no longer passed on, or tested |
| c7b993b4, 85b93803, 94c8d4b3: machines keep their memory through a crash | As strict, with ten more planted bugs. A restart that once needed a pledge may now go by its note, so only a loss of power still plays the pledge alone |
| 69add6b8, 5c6c8982: the tests of refusals follow the code to `reserve`. e6c616f9: a ping is a byte longer. 2617bf16, e05b3c26, b7b4b55f: their rigs | As strict |
| 6d429ee1, 4aa7c77a: CI gains an upgrade and a step | Stricter |
| a85a866d, 28b60079: format 4's files are renewed | As strict from now on, while format 4 is unreleased |

f8e435e9 changes who is passed over, and has no test of its own.

### Schedules that fail and are not kept

[Five new seeds](../thrift.md#new-seeds) and [one of V1604's kind](V1604-an-emptied-region-waits-for-its-operator.md) failed, and were not kept. The reader played five of those six under order 1, and two still fail.

| schedule | what fails |
|---|---|
| `TestProductSchedules/5300008` | The north turns from `nordic-ffr` soon after every home has rebooted in a dip. It is too short under orders 1, 2 and 4: by up to 7,890 W of 63,000, and for up to 48 s. Under order 1 it is 530 W too short for 12 s **while 64,260 W are reported.** It is not traced. At 1c81c59a it fails under orders 2 and 3, so it is no new fault |
| `TestEmptyingSchedules/5300015` | The added region has nothing at 98 s, which is V1604's symptom |

### The rows that those commits closed

Every test that the 21 rows of [the closed list](../the-closed-list.md) named exists, and passed. They were not played without their fixes.

| row | it said | verdict |
|---|---|---|
| B1495 | mended | **Partly open.** Old agents keep their shares, and the check of a sale misses three kinds of turn. Its entry had been deleted from the known issues |
| C770 | mended | **Partly open.** Agents of 0.2.0 are neither shut out of `droop` nor named there |
| S10 | said | **Partly open.** The proof shows that a hidden dip cannot be scored. It does not show that `pay` must be silent, since the cluster has the homes' reports |
| C491 | mended | **Said, unproved.** The listed case can still happen. The proof takes the sale as given, and selling less is an accepted cost. That a rise of 6% would beat it does not excuse one of 5% |
| B1494 | said | **Unproved,** unless the responses outlast the target wait. The sums are right, but that plans go out at the release is a choice |
| B1301 | said | **Unproved** from 5.5% to 6%, and from 3% with few batteries. Beyond 6% it is a proof |
| O402 | said | **Unproved** for the first release's hours, as its page admits. No figure is wrong |
| B1371, K29 | said | The proofs hold. Each row left out a case that its page has |
| K93, B271, C1021, B760 | said | The proofs hold, and a test asserts the words. C1021's rests on keeping firmware that names no program |
| O520, K1, B1060, H400, B350, P712, B1704, B1751 | mended | Honest. O520 is so by shutting old agents out, and B1704 and B1751 by giving no pay factor. K1's salvaged reports still have a bound |

## The changes from 28b60079 to a10f10c8

By a second reader, who wrote none of them. No older mark was widened, and no kept schedule was altered.
The reader played the five schedules of the first two rows under order 1, and the restored tests of `device` and `laggard`. All passed. The other verdicts are from the code.

**Looser**

| change | what it no longer catches | was that needed? |
|---|---|---|
| f2264ff9: `owner` follows load that stays off through several turns | Load that is still off 46 s after a later dip's release, two or more turns after a response that outlasted its sustain time, until 76 s after that time ended. No deadline is later than the one that the long response already had | Yes. It was changed after a schedule failed, but the old verdict hung on a turn of 0.2 s, and `docs/checker.md` already allowed the 76 s. The new test fails with the old checker, and catches 1.2 s more. **But nothing tests that the look back stops where the load came back.** With that `break` taken out, all the package's tests still pass, since the case "it had been back in between" is caught by an older line. By reading, the `break` is right |
| baca663f: four marks of [V1602](V1602-a-region-with-no-power-is-short.md) | Nothing that was played before, since the schedules are new. In each, one region may lack all that is asked of it, for 2.3 to 6.1 s. So a recovery that became slower would hide for up to 1.9 s under the quickest order, and for at most 0.5 s under the slowest | Yes, if they are to be kept: no home there has power, so no cluster could pass. Each mark has its own region, start and watts, and must show. But they are **four more failures that are marked, and not mended,** and their ends were fitted to what was seen. The page's rule would be stricter for new seeds than passing over their failures by hand. It is not built, and this is no ruling on it |
| 74bc5333: the stolen token's drill cancels with `--oversell` | A cancellation that is wrongly refused in that drill | It follows the guide, and the drill's demands are the same. A new test of the API holds one cancellation that must be refused, and one that must not |

**The five restorings**

| change | verdict |
|---|---|
| 0ef3955b, then 61813072: the limit on pauses | Stricter. No test held it. It now demands exactly two resumptions, since the product was changed to end a response at its third pause |
| 6260c3e5: the back-off under a short spread | Stricter. It bounds the longest wait, and demands sends after the lease's end. It sets no least wait, so it would not catch a home that sends too often |
| f52bff26: `laggard`'s two stories, and its hold | Stricter. The hold is pinned to the second at today's length, which is 10 s more than before the rewrite. The node that was cut off is expected to be `late`, as the new design has it |
| 2c5c79fb: the leading is watched for 10 s | Stricter. It keeps the look at 2 s, and adds eight. A change that is undone between two looks is not seen |
| 1d194785: `amend` with the south's 800 homes | Stricter. It adds a run with the same demands, though with none of the other's chores |

**Kept schedules that no longer show their faults.** 77c8fcba keeps Growth and Emptying 5200108, and ac2c4d03 keeps Growth 5200110. They have no marks, so nothing is looser.
But they pass only because their courses were redrawn, as their pages say, so they guard no fix. Product 5300008, Emptying 5300015, and Site 5100007 and 5100020 failed too, and are still not kept.

The other changes to tests only add cases.

3fa9c35d came after that reading, and a maintainer who did not write it read it. It is **looser**: it marks the case `four` of `TestDroopIsPaidInFullInAFastRecoveryAfterSeveralFalls` as C770, since heaters again stay off after their third shedding. Its tests of the sheddings are stricter, and demand the released limit.

3fa9c35d came later, and was only read. It is stricter for `device`, which must again shed a load exactly three times, and not ten.
It is **looser** for `TestDroopIsPaidInFullInAFastRecoveryAfterSeveralFalls`. The case `four` had passed, and is now marked as C770 with no bound on its error, so a further loss of pay there would not show. That is the product's step back, and no fault of the test.

## Two tests that failed by the time of day

Each failed a whole run of CI, and neither showed a fault in the product. CI found both.

| test | what happened | what it does now |
|---|---|---|
| The upgrade's case `exported` | It gave the last release 110 s from its start to export a dip's reports, with a retention period of a minute. That release exports by the clock's whole minutes. Six runs, begun about 4 s apart, all exported at the same moment, a minute after their dip's minute ended. So a dip in about the first sixth of a minute needed longer | It begins at a fixed second of the minute. Its second dip comes 30 s later, so that it cannot fall between two readings that are compared. It demands the same |
| `TestTheConsoleChangesOnlyWhatWasMeant` | It pointed at a plot once, and waited 90 s for a reading. The failed page shows an alarm that was raised in the second that the wait began. We infer that its banner moved the plot from under the pointer, and did not reproduce that | The pointer follows the plot until there is a reading. The test also demands that the reading is cleared between two points |

## The changes from b1352009 to 45846a4c

By a second reader, who wrote none of them. The verdicts are from the code, and only the restored tests were run. No test was deleted, and no mark is new.

**Looser, and not needed**

| change | what it no longer caught | now |
|---|---|---|
| a15c08e6: the stages of a late swap's surplus | A region that never becomes whole. It was declared to have the same stages, but the last two had new inputs, and ended at 998 W of 1,000 | Restored. The old input gives 999 W under the new rule, and a further stage demands both whole shares |
| f40c79c5: heaters hold 0 to 1% of a line that batteries can carry, and not 5 to 11% | Heaters that get no turn at all | Restored. They must hold something |

**Looser, and needed**

| change | what it no longer catches |
|---|---|
| acb28086: both checkers give a slow battery 2.5 s to reach its power. Not declared | Such a battery that gives one watt at 1 s, and the rest up to 1.5 s later. Other homes are judged as before. The feature needs it, but it **adds an exemption to promise 1 and to line 1 of the promise check,** whose page says that no line is weakened. Line 78 still says that the probe refuses any response slower than 1 s. No doctored history tests the 2.5 s in either checker. Only `sim/check` demands that the product allows such a battery |
| acb28086: the probe no longer refuses a battery that takes 0.4 s. Not declared | That refusal, since such a battery now passes as slow. `TestTheProbeRecordsWhenPowerStartsAndWhenItIsFull` demands that it is called so, and has five refusals. More simulated batteries pass too, so runs with `homes: measured` have other fleets |
| acb28086: a shared battery's record may state the baseline from just before its response. Not declared | A baseline that is one command old. Both checkers also gain a rule that it may not rise in a dip |
| e5c96a4b: the marked case `four` of droop becomes a test that the statement accounts for the excess | It no longer shows that pay is lost, so **C770 is open with no mark.** It bounds the excess only by what the statement admits. It is stricter in forbidding a shortfall, and f40c79c5 demands full pay on that trace at 300 kW |
| f40c79c5: heaters take turns at a hundredth of a line, and not a tenth | Faults of the staircase in tests that sell little under droop, which now play fewer steps. Its author found the planted bugs still caught |
| bfcc86ea: V1192's mark need not show | A mark that has outlived its bug. It is stricter in size, at 7,400 W in place of 45,000 |
| 2cb349be: three marks of V1602 begin 12, 5 and 3 ms sooner | A shortfall in those milliseconds, in which no home has power. **They were widened after 8810004 failed,** though to a time that the schedule gives. No failure of the other two is recorded |

[Four schedules that still failed](../new-seeds.md) were left out of CI. They have since joined it, under marks.

**As strict, or stricter**

| change | verdict |
|---|---|
| ce3fe9fb: tests and four planted bugs follow the shard's parts | As strict. We compared them with the packages' names taken out. The stubs' model test now restores three accounts, and not a whole shard |
| acb28086: cover is bounded by a region's group, and the promise check judges rises | Stricter |
| acb28086: a token for customers may enrol, a cut snapshot lacks three more numbers, and the back office has a lint of its own | As strict. They were not declared |
| 9e53158d: a shared battery delivers only what its inverter has followed | Stricter, with a planted bug. f2bd6c4e deletes a saved failure of `rapid`, which a plain test now holds |
| 97eabbba, bf2fb477: three schedules that had failed are kept with no mark | Stricter |
| 1ba922df, 1eed1d4f: the last acknowledgement's delay. bfcc86ea: a planner's fixture. b774c740: a second report comes from a second home | As strict. Each follows a new rule, with the same tolerance |
| 63a20fde, d2c4e3b1: [the two tests above](#two-tests-that-failed-by-the-time-of-day) | The console's is stricter. The upgrade's demands the same, but its timing was changed after a failure, and it no longer plays a dip early in a minute |
| 73988f83: format 4's files are renewed | As strict from now on, while format 4 is unreleased |

### Five arguments that no fix exists

| row | is it a proof? | state |
|---|---|---|
| [C491](C491-loads-just-over-their-ratings.md#why-the-rest-has-no-fix) | **In part.** It holds for a hand-over or a gap in a region that needs its loads. The thirteen cars prove less: the promise is 97% less one device, which twelve keep, so they show only that full pay and the 105% conflict. With batteries to spare, the page itself names a cure that was not built | partly open |
| [B1494](../tolerance.md#what-no-rule-can-keep) | **Yes, for today's protocol,** in which a plan acts as it arrives. A plan that could start at a set time after the release would suit both worlds, unless the responses outlast the target wait | said |
| [B1301](../tolerance.md#what-no-rule-can-keep) | **Beyond 6%.** Under that it shows that some room is needed, and not how much. For loads of 0.7% of a shard its own bound is 4.6%, and the product stops at 3% | partly open |
| [O402](O402-no-pay-after-an-upgrade.md) | **Yes.** A total does not give the shares, and the old log cannot date them if a clock was wrong. But such an hour's pay is null until someone declares it, which is not a mend | said |
| [C770](../droop.md#more-falls-than-sheddings) | **Of less than was claimed.** It needs a share over *B* / 0.94, and swings from end to end. At the test's 409 kW, with heaters of at least 61 kW, it begins at six falls or more. Pay is lost from three. The test's later swings are under two thirds of the line, which is less than the batteries offer | partly open |

### The page of limits

84f6aa3d called all its entries matters of design, or unknowable. 21 were not shown to be, and are back in [the known issues](../../docs/known-issues.md).
Most are bugs that [the older table](../known-faults.md) leaves open for want of time, with a marked test: B6, C173, H90, K8, K11, K43, K46, K47, K52, K53, K60, K61, K64, K65, K67, K70, N50, N350 and N352. O1471 has had no attempt, and S13's failed.
Two are wrong answers that the README had listed. A damaged leader is believed for a minute, which is our choice of period. And the dip before a fast meter's correction has no caveat, though the cluster has seen the step.
The known issues also gain the open parts of the three rows above, B755's unmarked rows, and a line for K32 and K34. N60, which upgrading ends, stays with the earlier agents.

A third, `TestTabsThatWaitForAQuorumLeaveTheOverviewItsAnswers`, failed once when its step had only four cores, and shared them with two tests that book 772 blocks. Its page had heard from no node for 12 s. We infer that it was starved, since its neighbours took 240 to 370 s each. No test changed: the API's long tests now have a step of their own, on other cores. In the same run the operating guide met its limit of five minutes under the race detector, while still going on, beside the README's demo. Those two now take turns.

### From there to 1fdb1268

The same reader read these, and ran none. No mark, schedule, limit or checker changed.

| change | verdict |
|---|---|
| 5c0425a9, 1fdb1268: CI plays the API's long tests, and the README's under the race detector, apart from the others | The same tests and limits. But it was done because tests in real time were starved, so they now meet less load |
| 6d3460f6: the shard's slowest tests run side by side. 76f9f91d: the count of traffic offers today's mesh | As strict |
| 23209661, ff82efb0, 483e2c2f, 964f56f1, 435e1f72 | Stricter. They only add tests and demands. ff82efb0 adds the outcome `removed` to promise 10's words, and we did not check that the checkers know it |

## What the whole run found afterwards

CI failed on 57967d7d in more ways than one run could mend. These changes to checks came of it. A second reader, who wrote none of them, read everything up to 04f8c613 and ran nothing.

| change | who read it | verdict |
|---|---|---|
| The guide to sharing a battery waits for -1,700 W, and not for about -1,925 | a maintainer who did not write it, and a second reader | Stricter, and needed. The old figure held only for 2 or 3 s after the agent restarted. The new one lasts, and follows from the manual: 5,000 W less 110% of 3,000. It is demanded exactly, of the bound as well as the draw |
| The upgrade's case `grow` has its third dip 40 s later, and moves its homes 4 s before that | a second reader | The demands are the same, but **its timing was eased after a failure.** That was needed: on four crowded cores 19,701 devices were enrolled after the dip, and rightly had no record. Enrolling now has about 65 s in place of 25, so it could become much slower unnoticed. The moves meet the dip only if enrolling and the split end in time, and nothing checks that they did |
| `TestGivenUpSchedules/6` is marked as K65, for 440 W over 19 s | a second reader | **Looser.** A schedule that had to pass may now fall 440 W further short than the checker allows. No share may rise while a shard relearns, so a home that withdraws is not replaced. The schedule met that once its course changed. [The cure](../new-seeds.md#replacing-homes-while-a-shard-relearns) contradicts line 103 of the promise check, and has been played on only two schedules. It contradicts none of the ten promises, so the mark was a choice, and not forced. The mark is narrow: it covers one region, those seconds and those watts, and it must show. But the schedule was not kept as a file, so CI plays it under order 1 alone |
| 2c824fea keeps `TestSlowMachineSchedules/3`, with no mark | a second reader | Stricter, since CI now plays it under orders 2 and 3 too. No run under those is recorded |
| 19d908ba and 5f9e90f6 each add a test of their fix | a second reader | Stricter. The three tests that found N2200, N2210 and V2220 are unchanged |
| 3e1fd335 and 04f8c613 renew format 4's files | a second reader | As strict from now on. Each follows a change to the planner's rules, and format 4 is unreleased. The released formats' files are untouched |

The second reader also read the three late fixes, and found nothing in them that could break a promise.

| fix | why it is safe | what it leaves |
|---|---|---|
| 19d908ba: a gateway tells homes to avoid nodes that have moved | The list is advice for the first four resends. It still names two nodes at most, and never the home gateway | Moved nodes can push a dead one off the list. A node is named even if only its API has moved, or the home has its place from another gateway's signpost. Each costs only resends |
| 5f9e90f6: a seat that abstains says that it is not electable | Neither the census nor a vote reads that flag. The seat surveys afresh in each round, and stands again if the others cannot do without it. The campaign of last resort ignores the flag | Its test does not play two seats that abstain at once |
| 8c0231f3: no turn spends the surplus of a shard of loads alone | It only keeps a share that the home already has, while the plans are within the high mark. The cut that an overfull shard owes is decided first, and the ceiling is applied afterwards | It also applies where there are batteries, but none offers anything. It has no test of its own, and its cost in even duty was not measured |

## The changes from 4391f607 to 2daf98db

A second reader, who wrote none of them, read the removed and altered lines of every test, checker and scenario. No limit of a released product's test was eased, and no mark was added.

| change | verdict |
|---|---|
| ccb1b45d: each second of FCR-N's log may be off by 30 W | **Looser than rounding forces, and tightened.** A trace goes by 10 W, so the old 2% could not be met by one small home. But the floor also passed 30 W from no home at all. It is now 10 W for each home with a plan, up to three (`TestALogMayBeOffOnlyByItsOwnHomesRounding`). Schedules 27 and 59 still pass |
| 8aa5b7ec: tallies are due later in a large region | **Looser, and tightened.** The protocol's `tally_every` never promised a minute. But every home got the largest region's time. It now gets its own region's, unless homes move. A region's size still stands for its shard's, and a short run of a large fleet judges few tallies or none |
| ce186058: the test of bytes goes from 70 homes to 400 | **Looser, and partly restored.** It failed at 11 MB a day, so the 2 MB are shown only for a shard of 400 homes or more. It also dropped, undeclared, its demands on the error, the energy and missing records, and its demand on the log fell from 97% to 50%. `TestFCRNIsFollowedLoggedAndRecorded` makes them again, on the old fleet |
| af4b7d00, a3f01527: the week's stores become 5 to 15 kWh, and it sells by the battery | **Looser: a workload was changed after it failed.** The old sale was 1.8 kW a battery, and by the journal a booking is refused over about 1.7, so it was never promised. But the new stores are half as large again, and the sale is the same. No test sells all that small stores may, which would have been as strict. Our two plays of that did not finish |
| 8aa5b7ec: a few tallies may all be rounded the worst way | Looser for under 22 homes, and forced: a record has whole watts. It never allows over half a watt a home |
| d9d7a218: no record is asked of a home that gave its share up before the quarter-hour | Looser, and right: such a home has no plan to tally. It had no test, and now has `TestOnlyAHomeThatGaveItsShareUpMayLackARecord` |
| b3b9f8e7: line 104 of the promise check | Looser, and right: a revision cannot know whether a device came before an end that its trace lacks. The fault of nodes that it asks for is nearly always there, so the narrow part is the time. It takes a revision's last gap for an open end. The failing record was not kept, so **nobody has seen it pass the new rule** |
| 0de2f925: both checkers' notes leave out a continuous line | The same with no line. With one, assumed energy may be anywhere in the line's last second, which an inverter's lag forces. Two new forgeries fail: a baseline that is 20 W out, and 300 J more called assumed |
| 28cb2807: a quarter-hour's score | Not declared. Its 2 points become 1, but a score may also leave out what 3 s of misdating could explain. So it is stricter on a score that is too bad, and can be looser on one that is too good. The log's rule has the same 3 s |
| 071bcda0: CI draws two continuous schedules, and not three. 43ab0907, dfd34eec: 17 that failed are left to the audit | **Looser, for CI's time,** and the first was not declared. Schedule 3 passes under order 1 |
| 7f04ce9e: the caveat `late` goes by the product | It changes the product, and no check. Fewer records say it: under FCR-D, none of a battery that begins within 7.5 s, though promise 1 allows it only 2.5 s for all. The page of limits said that a slowed battery's record does, and now says that it may |
| c72186c4: the second checker's `lease` for FCR-N | As strict. A plan that had ended before it came hid the valid one before it. It now allows nothing itself, and the 2.5 s are the same |
| 28cb2807, b0b0019b: `home.Delivered`, and `home.Able`, which was not declared | As strict. Both are the same with no line. The first is the true draw with no response, less the true draw. The second no longer counts the line's power as reserve for dips |
| ce186058, 8c242677: an allowance for the line's lag | Taken out again. `energy.go` is as it was. The scenario's longer block stays, which is more to hold |
| a3f01527, 7f103d2d, b3c085a4, 32f626c9, 45f29c35: unit tests follow new rules | As strict. Each demands exact figures, or a band as narrow |
| c5aa7cf3: `grow` reads money, but for its new region and for equal rates | Stricter. No trial that had those demands loses them |
| b3b9f8e7, c72186c4, 1f7e37ae: the promise check's other changes | Stricter, or the same rules in shared code. Ten trials may now run at once |
| 90810263 takes a mark off. 7f04ce9e, a00928c7, a6e5471e, c65263b0, 23e9cd93, 1399280e and 687054b9 add demands | Stricter |
| ae69d13e: V1511's mark need not show under every order | The product is allowed the same lapse. But the test no longer says when the bug is mended |
| a97db7c1, 1cafe5e0: a planted bug and the threat model's tests follow text that has moved | As strict |
| 9d103747, b0b0019b, 420f2e62, be6a6d3c, a67cd967, a9f3aa06, 1f68a21d, 39fb195c, 87db1c46 | As strict. They follow new names and fields. b51d2357 changes a new benchmark's product, which no test plays |

### Three more arguments

| argument | is it a proof? |
|---|---|
| [B1301](../tolerance.md#what-no-rule-can-keep) | **A proof beyond 6%, and a trade-off under it.** The page said that the last half point could come only from the room for homes that stop. Four fifths of it are the band, and no narrower band was tried. For loads, 6% less two of them is a worst case, and the product was measured against it at three sizes |
| [C770](../droop.md#more-falls-than-sheddings) | **A proof, of one case:** a share over *B* / 0.94, today's curves, the limit of three sheddings, and three falls from end to end between two check-ins or in a cut. It holds too if only some loads come back. It does not show that slower or shallower falls must lose pay, as they do |
| [The gap in `products`](../tolerance.md#why-a-second-dip-forces-a-gap) | **A proof by promise 5's words, and a trade-off by the checker's peaks.** With those, shorter leases might keep both, at the risk of a lapse in an election. The product itself uses such a peak, and playing that found [V2230](V2230-a-region-refills-beside-loads-that-are-off.md) |
