# The wrong answers that were known at 631aee1e

We listed every known bug of release 0.2.0 that lost data or gave a wrong answer. The aim was to mend each, to say so where the truth cannot be known, and to shut out old agents where they are wrong.
Of the 110 here, 66 are mended, 39 are said, one is partly open, 3 are shut out, and one was not reproduced. The last ten were found meanwhile.
The [limits](../docs/limits.md) and the [known issues](../docs/known-issues.md) describe what is left for users.

- *Mended* means that the listed case now gives the right answer. The last column may still have a cost or a limit.
- *Said* means that the truth cannot be known, and the output says so.
- *Partly open* means that the output says so, but that a part of what is left is neither mended nor proved to have no fix.
- *Shut out* means that such an agent is given no share or test there, or its reading is not counted.

A reader who wrote none of the fixes made this table at b4318f4e, from the bugs' pages and the source. The 21 rows that it found partly open were later rewritten by those who closed them, and then [corrected by a second reader](bugs/checker.md#the-rows-that-those-commits-closed). Each test exists, and none is marked as expected to fail. That reader ran none of them.
That reader left C770 partly open, and found the proofs of O402, B1494, B1301 and C491 wanting. Those five rows were rewritten afterwards, and [another reader corrected them](bugs/checker.md#five-arguments-that-no-fix-exists). S10's was rewritten too, and later those of B755, B1493, B1301 and C770. The last two [have had a second reader](bugs/checker.md#three-more-arguments), and the others have not.
Reported shortfalls, delays and the stated limits of a stolen node were not on the list: see [the older table](known-faults.md) and [the index](bugs/README.md).

| id | fault | state | test | what is left |
|---|---|---|---|---|
| | **Scores guessed from copies of the contract: [the ledger of sales](ledger-of-sales.md)** | | | |
| [B1490](bugs/B1490-a-lowered-sustain-excuses-running-responses.md) | A briefly lowered sustain time paid a short fleet | mended | `fleet.TestASustainTimeThatIsLoweredForAMomentExcusesNoRunningResponse` | |
| [B1491](bugs/B1491-a-region-first-sold-in-a-dip-is-in-no-part.md) | A region first sold in a dip was unscored | mended | `fleet.TestARegionThatIsFirstSoldInADipIsScored` | |
| [B1495](bugs/B1495-spent-homes-owe-the-next-product.md) | A change of product in a long dip lost all pay | said | `virtual.TestADipThatOutlastsATimedProductIsPaidInFull`, `reserve.TestATurnToALongerProductDoesNotCountOnEarlierAgents`, `reserve.TestALongerSustainTimeIsATurn`, `reserve.TestABookedTurnThatNeedsEarlierAgentsIsWarnedOf`, `apiserver.TestACancellationThatMakesATurnDoesNotCountOnEarlierAgents` | Mended for new agents. Those of 0.2.0 and earlier keep their shares. A sale, a cancellation or a longer sustain time that needs them is refused, by an estimate from their number, and a booked turn says `turn_needs_upgrade`. No dip was played across a turn with a few of them |
| [B1348](bugs/B1348-a-short-sustain-is-paid-as-the-declared-one.md) | Time armed for one minute was paid as fifteen | mended | `fleet.TestShardsAreAskedAboutADeclaredSustainTime` | |
| [O402](bugs/O402-no-pay-after-an-upgrade.md) | Hours with only a fleet's total were unpaid | said | `pay.TestAnHourIsPaidThoughOnlyTheFleetsTotalWasRecorded`, `pay.TestAnHourOfSeveralRegionsWithOnlyATotalHasNoPay`, `cli.TestPayGivesTheDeclarationThatItsUnknownHoursNeed` | Mended for one region. With several, such an hour is paid once their shares are declared. Until then its pay is null, and `pay` prints the command. The figures are copied by hand from the first release's audit log, which cannot date them by itself |
| [B755](bugs/B755-cover-is-paid-where-none-was-given.md) | Cover was paid with no bound | said | `pay.TestAnHourSaysIfItsPayDependsOnAnAssumedCover` | Old and forgotten time takes the next cover that was recorded. An hour whose pay depends on that is `estimated`, and so is each home that held power in it |
| [O520](bugs/O520-a-stopped-test-is-kept-as-played.md) | Prequalification failed a home first armed in mid-test | mended | `device.TestAReportOfATestNamesAPlanThatWasTooLargeForIt`, `shard.TestAnAgentOfTheLastReleaseIsCountedAndPlaysNoTest` | Agents of 0.2.0 and earlier play no test |
| | **Recovery repeated commands, and lost their dates: [the annals](annals.md)** | | | |
| [B1520](bugs/B1520-a-revision-from-before-a-repeated-change-closes.md) | A stale revision closed | mended | `apiserver.TestARevisionFromBeforeARepeatedChangeIsNotClosed` | |
| [B1371](bugs/B1371-a-statement-closes-while-a-repeated-move-waits.md) | A forgotten move was booked in the old region | said | `apiserver.TestForgottenMovesAreReplayedUnderTheirDates` | Mended with a copy of the audit log. With none no fix exists. A move that is repeated by hand says `region_unknown`. One that is not stays in the old region, and only `device confirm --none-left` warns of that |
| [B1341](bugs/B1341-a-revoked-home-is-paid-after-a-loss.md) | A home that was revoked again by hand was paid | mended | `apiserver.TestAHomeThatIsRevokedAgainByHandKeepsItsFirstDate` | With no date it says `revocation_undated` |
| [B1003](bugs/B1003-a-loss-misdates-moves-and-revocations.md) | A shard armed homes whose revocation it had lost | mended | `apiserver.TestAHomeWhoseRevocationWasLostGetsNoPlan` | |
| [K1](bugs/K1-a-shards-loss-undoes-a-revocation.md), [O573](bugs/O573-a-loss-revived-a-forgotten-mover.md) | Older enrolments and revocations were lost | mended | `fleet.TestAShardThatHasLostEntriesIsGivenEveryTagAgain` | A second loss can take salvaged reports, as it can any others |
| [K93](bugs/K93-a-loss-lets-a-stolen-node-back-in.md) | A loss readmitted a stolen node | said | `apiserver.TestAStolenNodeIsNoMemberOnceALossIsAccepted`, `cli.TestADecisionSaysWhatItCannotKnow` | Mended with `--audit`. With no copy no fix exists, and the command says so |
| [O1040](bugs/O1040-a-movers-reports-are-listed-twice.md) | Deleted reports returned after a restore | mended | `apiserver.TestAMoversDeletedReportDoesNotComeBackAfterARestore` | The copy is stored, unseen, until the next export |
| [B74](bugs/B74-numbers-used-again.md) | A revision's number was used again | mended | `apiserver.TestAForgottenRevisionsNameClosesNoOther` | The number still can be. Its name cannot |
| | **Each reader placed reports from its own window: [the index](placing-index.md)** | | | |
| [B1233](bugs/B1233-a-blank-cards-report-is-unplaced.md) | A home that lost its state went unpaid | mended | `settler.TestABlankCardsReportIsPaidLongAfterALikeDip` | Beside a like dip that it missed, it says `unplaced` |
| [H724](bugs/H724-an-old-cards-report-is-paid-again.md) | An old card turned `missing` into `unplaced` | mended | `settler.TestAnOldCardsCopyLeavesAMissedEventMissing` | |
| [B1060](bugs/B1060-paid-reports-listed-as-strays.md) | A paid report was listed as stray | mended | `apiserver.TestAMoversReportIsAStrayJustIfItsStatementLeavesItOut` | |
| [B1492](bugs/B1492-a-near-miss-stops-an-export.md) | A near miss stopped an export | mended | `apiserver.TestANearMissThatTheMeterSawHoldsUpNoExport` | One from before the upgrade needs its recording imported |
| [B1493](bugs/B1493-a-corrected-meter-stays-late.md) | Dips kept a corrected meter's error | said | `apiserver.TestAStatementSaysThatItKeepsTheErrorOfAMeterThatWasSet` | They still do if an event cannot move. Each event that has the old clock says `maybe_late_s`, from before the step or after it |
| [S10](bugs/S10-forged-readings-of-clocks.md) | A stolen meter token invented dips | said | `apiserver.TestAStolenMeterTokenInventsNoEventInAnOldGap`, `apiserver.TestADipThatOnlyAMetersTokenTellsOfHasNoPayFactor`, `cli.TestPaySaysThatHomesReportedADipWhichIsNoEvent`, `apiserver.TestTheMonthSaysThatHomesReportedADipWhichIsNoEvent` | Mended where most homes were heard. Otherwise no fix exists, and it says `unwitnessed`. The token can still hide a dip. The command, the hours' file, the API's month and the console then say that homes reported one, or that the reports could not be read in time |
| | **Each kind of change had its own budget: [the tolerance](tolerance.md)** | | | |
| [B1494](bugs/B1494-a-share-that-moves-in-a-dip-overshoots.md) | A share that moved in a dip overshot | said | `virtual.TestDipsArePaidInFullWhileALargeRegionPassesAShareToASmallOne`, `reserve.TestGrowthThatASecondDipWouldGetTwiceIsWarnedOf` | That dip is mended. A second one can lose pay, after the lease and before 2% of the responses have ended. [No rule keeps both that pay and the 97%](tolerance.md#what-no-rule-can-keep) while a plan has no time of starting, and `growth_beside_responses` says so beforehand |
| [B1301](bugs/B1301-fallbacks-beside-cover-lose-the-pay.md) | Fallbacks beside cover overshot | said | `virtual.TestADipIsPaidInFullWhetherOrNotLapsedHomesHavePower`, `reserve.TestFallbacksForWhichPlansCannotMakeRoomAreWarnedOf`, `shard.TestSmallLoadsMakeWayForLapsedHomesFallbacks` | It is mended up to 5.5% of the contract, or about 6% less two loads in a small shard of them. [No rule](tolerance.md#what-no-rule-can-keep) passes 6%, and the last half point is our choice of a band, and of room for homes that stop. `fallbacks_beside_plans` says so beforehand |
| [B1500](bugs/B1500-a-turn-by-watts-still-gives-less-than-either.md) | A turn to `static` gave less than either contract | mended | `virtual.TestADipInATurnToASmallerShareIsPaidInFullWhileAnotherRegionGrows` | A large loan beside a growing region was not played |
| [B1501](bugs/B1501-a-turn-with-heaters-overshoots.md) | With heaters it gave more | mended | `virtual.TestADipLateInATurnWithHeatersIsPaidInFull` | |
| [V1510](bugs/V1510-old-responses-stand-beside-a-whole-new-share.md) | Old responses stood beside a whole new share | mended | `virtual.TestOldResponsesLeaveNoMoreInForceThanTheirPeakAfterATurn` | A region that turns to batteries can be short in its place, and reports it |
| [C1080](bugs/C1080-a-share-goes-back-up-beside-a-stand-down.md) | A cut-off shard regrew beside a stand-down | mended | `fleet.TestAShareThatGoesBackUpLeavesRoomForAStandDownThatItMissed` | |
| [C491](bugs/C491-loads-just-over-their-ratings.md) | Loads over their ratings passed 105% | partly open | `shard.TestARiseOverTheRatingsKeepsUnderTheCeilingOrIsWarnedOf` | A first rise over the ratings still passes 105%, if it is unheard while the 97% needs the margin. That is forced only in a hand-over or a gap, in a region that needs its loads. With batteries to spare [a cure exists](bugs/C491-loads-just-over-their-ratings.md#batteries-first), as a patch. The warning `ratings_trusted` gives the watts |
| [C1600](bugs/C1600-any-change-restarted-a-smaller-contract.md) | Any other change restarted a smaller contract | mended | `virtual.TestOtherChangesDoNotRestartASmallerContract` | |
| [C1601](bugs/C1601-a-total-that-was-never-held.md) | The fleet's capacity was a total that was never held | mended | `shardserver.TestFloorsAreAddedUpAsOfOneMoment` | |
| | **Equipment was sold for what it cannot do: [admission](admission.md)** | | | |
| [C770](bugs/C770-switched-loads-lose-pay-under-droop.md) | Slow cars, and heaters that were shed again, lost droop's pay | said | `virtual.TestDroopIsPaidInFullWithCars`, `TestDroopIsPaidInFullInAFastRecoveryAfterSeveralFalls`, `reserve.TestDroopFromEarlierAgentsLoadsIsWarnedOfBeforehand`, `TestAStatementAccountsForThePayThatHeatersLoseByStayingOff` | Any heater stays off after its third shedding, as the released manual promised, so three falls in one dip can lose pay. That is mended where batteries carry the share. For one that needs its heaters, [no rule follows every trace of three falls](droop.md#more-falls-than-sheddings) with today's curves. That is shown only for quick, deep falls. The statement gives `stayed_off_w`. Agents of 0.2.0 keep their shares, and their heaters are late after two. `loads_return_late` says that beforehand |
| K28 | Loads fell short at half depth | mended | `shard.TestADroopRegionCanDeliverWhatItMaySellAtEveryDepth` | |
| [C290](bugs/C290-loads-hold-a-long-product-at-first.md) | Homes that stopped lost a long product's pay | mended | `shard.TestALongTimedProductGoesToNoLoad` | Pay is still lost if owners opt out of over 8% |
| [K59](bugs/K59-a-dip-in-a-hand-over-lost-pay.md) | Like loads could not sum to the share | mended | `shard.TestARegionOfLikeCarsKeepsWhatItMaySellWithinTheTolerance` | A cluster's first contract is not checked, and gets `share_misfit` |
| [H400](bugs/H400-a-map-ignored-the-inverters-limits.md) | AlphaESS and FoxESS offered power though derated | mended | `regmap.TestAnAlphaESSAndAFoxESSOfferOnlyWhatTheySayTheyCanGive`, `regmap.TestAnAlphaESSKeepsItsOwnReserve` | No real inverter has been tried |
| [H593](bugs/H593-a-summed-current-named-one-phase.md) | A charger with one current shed wrongly | mended | `ocpp.TestACarWhoseCurrentMayBeASumIsOnlyPaused` | |
| | **Small and unrelated** | | | |
| [B350](bugs/B350-three-from-starved-trials.md) | A slow node was called dead | mended | `virtual.TestANodeWhoseLinkHasSlowedIsNotShownAsUnreachable` | In a storm, a node that has lost power is `congested` for 5 s |
| [B72](bugs/B72-scored-on-a-mean.md) | A resent report was scored on its mean | mended | `device.TestAnOlderReceiptKeepsItsShape` | Beyond 12,288 points, or with no second file, the statement says that it is estimated |
| [B1451](bugs/B1451-late-requests-with-no-lease-left.md) | Delayed requests made honest homes suspects | mended | `virtual.TestRequestsThatWaitedWithNoLeaseLeftMakeNoSuspects` | Earlier agents are covered in all but one case |
| [O1431](bugs/O1431-absent-homes-let-a-move-look-like-a-cut.md) | A large move raised `region_silent` | mended | `shard.TestAShardWithAbsentHomesIsNotSilentWhenMostOthersHaveGone` | The old rule holds for one lease after the upgrade |
| [O311](bugs/O311-a-stale-node-listed-a-home-in-its-old-region.md) | A split listed a home twice, or never | not reproduced | `apiserver.TestAHomeFromAnotherRegionIsListedOnceThoughItsRegionSplits` | The test passes with no fix, since a split moves no home |
| [K29](bugs/K29-the-history-missed-short-alarms.md) | Short alarms missed the history | said | `apiserver.TestAnAlarmThatWasShownIsInTheHistory`, `cli.TestTheHistoryOfAlarmsSaysWhatItCanMiss` | Mended for any that was seen or shown, unless the node that showed it dies within about 14 s. Nothing sees one between two looks, and the history says so |
| [K31](bugs/K31-a-thiefs-plans-outlasted-the-wait.md) | A thief's plans outlasted its replacement, uncounted | mended | `shard.TestNoShareRisesBesideAThiefsPlansThatOutlastTheWait` | |
| [K37](bugs/K31-a-thiefs-plans-outlasted-the-wait.md) | A thief on a home's line keeps it | said | `reserve.TestHomesThatAreNotBackFromAThiefAreCounted` | All of it: no fix exists. It says `homes_not_back` |
| | **Readings and messages were believed one at a time: [the rule](believing-readings.md)** | | | |
| P701 | A failed thermometer warmed a cold tank | mended | `agent.TestAColdTankWhoseThermometerFailsIsNotShed` | One that sticks at a likely value is believed in the end |
| P702 | A charger's mean was taken for an override | mended | `ocpp.TestOnlyASampleOfThePresentShowsAnOverride` | |
| P706 | The probe left a revert timer behind | mended | `regmap.TestEverySettingThatACommandWroteOverIsPutBack` | What an earlier release wrote over cannot be put back |
| P709 | An unknown frame ended a connection | mended | `ocpp.TestNoFrameEndsTheConnection` | |
| P712 | One wild reading ended a response | mended | `agent.TestAWildReadingNeitherEndsAResponseNorChangesItsPay`, `agent.TestAResponseGoesOnOnceAWildReadingHasPassed` | One that is repeated pauses the response. [Nothing tells](believing-readings.md#a-reading-that-is-repeated) one of over 10 s from the truth, and the home's page says that it is in doubt. A command that twice reads as gone still ends it, and so does a third pause |
| P703 | Two units could not share a connection | mended | `modbus.TestUnitsAtOneAddressShareItsOnlyConnection` | |
| P705 | Two chargers could not share a port | mended | `ocpp.TestTwoChargersShareAPort` | Only one connector of a charger is served |
| P707 | An idle charger was shown as faulty | mended | `ocpp.TestAnIdleChargerIsAskedItsStatusAndKeepsItsMeasurands` | |
| P708 | A faulty handshake was called absence | mended | `ocpp.TestAFaultyHandshakeIsNotCalledAbsence` | |
| P713 | The units shut out a late USB driver | mended | `deploy.TestAUnitLoadsTheDriversOfTheUSBPortsThatItAllows` | The units are read, and not run |
| | **The operator was misled: [what is now shown](what-the-operator-is-told.md)** | | | |
| P704 | A reply left from another address | mended | `gateway.TestAReplyLeavesFromTheAddressThatWasAsked` | |
| P710, P711 | Published recordings were refused | mended | `cli.TestARecordingIsReadAsItIsPublishedOrItsFaultNamed` | The tests' files are made up |
| P714 | The node's unit hid a tunnel from it | mended | `deploy.TestTheNodesUnitLetsItListInterfaces` | |
| P715 | fastparquet could not read a statement | mended | `settlement.TestANewParquetFileHasOnlyWhatEveryReaderKnows` | Older revisions keep their bytes |
| | A failed sign-in gave a false reason | mended | `apiserver.TestAFailedSignInGivesTheTrueReason` | |
| | The other cluster commanded a revoked battery | mended | `agent.TestABatteryThatOneFleetHasRevokedIsCommandedByNeither` | |
| | Telemetry's log understated power, unmarked | said | `telemetry.TestAnExportMarksThePowersThatAreNotMeasured` | It is still an estimate, and says `Estimated` |
| | OpenAPI lacked a header | mended | `apiserver.TestTheDescriptionSaysWhichChangesNeedATurnAndWhereToGetIt` | |
| | Mean frequency was by sample | mended | `reserve.TestTheMeanFrequencyIsOverTime` | Older buckets cannot be corrected |
| | Another controller was shown as a fault | mended | `agent.TestTheClusterIsToldWhyNothingIsOffered` | |
| | One discharge had two figures | mended | `cli.TestAnActivationIsAlsoShownAsItsOwnerSeesIt` | |
| | `telemetry serve --log` gave a false error | mended | `cli.TestAnOperatorsDay` | |
| | Advice on a product went in a circle | mended | `contract.TestToFollowARefusalsAdviceEndsInAProduct` | |
| | The demo misstated its size | mended | `cli.TestTheDemoSaysWhyItsFleetIsSmall` | |
| | A stood-down region was shown as covered | mended | `reserve.TestWhatAStoodDownRegionHasSoldIsStillOwed` | |
| | A tab that had failed over stayed signed in | mended | `console.TestATabThatHasFailedOverAndBackIsSignedOut` | |
| | The history showed a false floor of 0 | mended | `reserve.TestTheHistoryHasTheTrueFloorOrAGap` | |
| | A longer sustain time raised an alarm, with no warning | mended | `apiserver.TestAPreviewWarnsOfOversellingAndChangesNothing` | The gap stays, and the preview warns of it |
| | Double clicks, refusals, blocks, tags and gaps in the console | mended | `console.TestTheConsoleTellsItsOperatorWhatIsSo` | |
| | **What cannot be known. The last column has the words, and the fault itself stays** | | | |
| [B271](bugs/B271-scored-outside-its-own-date.md) | A faulty sensor's report was paid in another dip | said | `settlement.TestARecordSaysIfOnlyItsLengthChoseItsEvent` | `unplaced`. If the sensor misreads the length too no fix exists, and the record says `event_by_length` |
| [B305](bugs/B305-one-sensor-outvoted-a-shard.md) | Five liars made a home `missing` | said | `settlement.TestFiveLiarsDoNotMakeASavedReportMissing` | `unplaced` |
| [H70](bugs/H70-battery-resumes-gradually.md) | A slow meter underpays a battery | said | `device.TestABatteryWithASlowMeterSaysHowOldItsBaselineIs` | The baseline's age, and `old_baseline` |
| [K92](bugs/K92-solar-panels-move-a-baseline.md) | Sunshine moves a baseline | said | `sunspec.TestAnInverterWithSolarPanelsSaysThatTheyShareItsMeter` | `solar_baseline`, but only if the inverter shows its panels |
| [B302](bugs/B302-armed-time-under-an-earlier-leader.md) | Armed time stays on the wrong day | said | `apiserver.TestArmedTimeFromBeforeEveryNodeRebootedSaysWhichClockItTrusted` | `clock` |
| [K24](bugs/K24-a-home-is-paid-at-the-months-mean.md) | Old hours are paid at the month's mean | said | `earnings.TestAHomesPayIsSaidToBeEstimatedIfItsTallySpansSeveralRates` | `estimated` |
| [B402](bugs/B402-a-disowned-mover-is-still-paid.md) | Disowning an old mover deducts too much | said | `shard.TestDisowningAHomeThatMovedBeforeTheUpgradeIsSaidToBeEstimated` | `estimated` |
| [C170](bugs/C170-offers-published-over-a-smaller-cover.md) | A loan is shown over its cover | said | `reserve.TestALoanThatMayBeOverASmallerCoverIsShownAsUnknown` | `loan_unknown` |
| K10 | A dip seen only behind a cut passes 105% | said | `virtual.TestThePlansOfCutOffHomesAreSaidToBeAssumedIdle` | `assumed_idle` |
| [N400](bugs/N400-a-damaged-log-counted-as-whole.md) | An unseen third old disk loses changes | said | `apiserver.TestADecisionThatCountsOnTheOtherDisksSaysThatThereIsAPossibleGap` | A possible gap |
| [S1047](bugs/S1047-a-backdated-revocation-passes-a-theft.md) | A backdated, forged revocation is obeyed | said | `cli.TestARestoreSaysWhichRevocationsAThiefMayHaveBackdated` | Unvouched |
| [H14](bugs/H14-gradual-resume-loses-the-baseline.md) | A resuming car is settled short | said | `device.TestACarWithASlowMeterThatIsCalledAsItResumesSaysThatItsBaselineIsUnsettled` | `unsettled_baseline` |
| [H40](bugs/H40-power-cut-loses-the-last-moment.md) | A power cut loses a response's last moment | said | `agent.TestAReportThatIsCutBeforeItShowsAnyPowerSaysSo` | `cut_short` |
| [H55](bugs/H55-blip-not-paid.md) | Delivery in a gap of readings is unpaid | said | `agent.TestDeliveryThatIsUnpaidInAGapIsSaidToBeUnmeasured` | `unmeasured_ms` |
| [K16](bugs/K16-a-load-is-paid-after-it-leaves.md) | A load is paid just after it leaves | said | `agent.TestWhatALoadIsPaidAfterItLeavesIsSaidToBeAssumed` | `assumed_j` |
| [B60](bugs/B60-merged-reports-are-in-no-statement.md) | Merged reports are in no statement | said | `apiserver.TestAMergedReportLeavesItsRecordUnplacedAndIsListed` | `unplaced` |
| [B8](bugs/B8-dip-with-a-refused-date.md) | A dip that nothing dates is no event | said | `apiserver.TestADipThatTheMeterCouldNotDateIsAnAlarm` | An alarm |
| [K18](bugs/K18-a-clock-is-out-by-the-time-between-like-dips.md) | A clock is out by the time between like dips | said | `apiserver.TestAStatementOfAnImportSaysWhichClockItTrusted` | `clock` |
| [C8](bugs/C8-block-begun-by-wrong-clocks.md) | Wrong clocks start a block | said | `apiserver.TestWithNoLiveMeterTheStatusSaysThatNothingChecksTheClocks` | That there is no live meter |
| K58 | Cut-off loads draw less | said | `reserve.TestTheAlarmOfACutOffRegionSaysThatItsLoadsMayDrawLess` | `region_silent` |
| [B1213](bugs/B1213-a-change-of-leader-hides-a-forgotten-move.md), [B1481](bugs/B1481-a-second-restore-books-a-later-move-early.md) | A move has no date | said | `apiserver.TestForgottenMovesAreReplayedUnderTheirDates` | `region_unknown` |
| [B9](bugs/B9-revoked-device-has-a-record.md), [B71](bugs/B71-enrolled-again-and-no-record.md) | A device may have been no member | said | `virtual.TestMembershipIsUnknownOnlyInTheForgottenTime` | `membership_unknown` |
| | **[Old agents](admission.md#old-agents)** | | | |
| [C408](bugs/C408-a-dead-plan-answered-a-second-crossing.md) | An expired plan answered a second dip | shut out | `shard.TestAnOldAgentGetsAShareOnlyOfWhatItAnswersRightly` | |
| [C1021](bugs/C1021-a-touch-of-49.9-hz-uses-up-fcr-d.md) | A rest used up a line's endurance | said | `shard.TestDevicesThatMayRunTheFirstReleaseAreCountedOnALine`, `reserve.TestHomesThatAreLeftOutForTheirAgentsAreNamed` | 0.1.0 is shut out. Nothing tells 7561ec7a from sound firmware, and the status says so |
| [B413](bugs/B413-a-tests-power-is-paid-in-a-real-event.md) | A test's power was paid in a real dip | shut out | `shard.TestAnOldAgentPlaysNoTest` | |
| [B760](bugs/B760-a-long-activation-was-dated-from-its-end.md) | A long activation was misdated | said | `shard.TestAnOldAgentGetsAShareOnlyOfWhatItAnswersRightly`, `settlement.TestARecordSaysThatALongActivationWasDatedFromItsEnd` | Shut out of timed products. Under `static` the record says `loose_crossing` |
| [O1027](bugs/O1027-telemetry-serves-a-dead-inverters-last-power.md) | Telemetry repeated a dead inverter's power | shut out | `shard.TestAnOldAgentsDrawCountsOnlyIfItWasMeasured` | |
| | **Found while the list was worked on** | | | |
| [B1606](bugs/B1606-a-reply-just-after-the-release-dated-nothing.md) | A reply just after the release dated nothing | mended | `device.TestAReplyThatJustMissesTheReleaseStillDatesTheReport` | |
| [B1700](bugs/B1700-pay-gives-a-doubtful-regions-energy-as-sure.md) | `pay` gave a doubtful region's energy as sure | said | `pay.TestAnHourSaysHowMuchEnergyMayBeAnotherRegions` | It says `region_unknown` |
| [B1701](bugs/B1701-an-excluded-record-names-a-doubtful-region-as-sure.md) | An excluded record lost its doubt | mended | `settlement.TestAnExcludedRecordStillSaysThatItsRegionIsNotKnown` | |
| [B1702](bugs/B1702-a-home-that-a-restore-leaves-out-never-gets-its-date.md) | A home that a restore left out never got its date | mended | `apiserver.TestAHomeThatARestoreLeavesOutGetsItsFirstDate` | |
| [B1703](bugs/B1703-a-forgotten-sales-event-is-left-out-of-another-products-pay.md) | A forgotten sale's event was left out of pay | mended | `pay.TestAnEventOfAForgottenSaleLeavesEveryProductsPayUndecided` | |
| [B1704](bugs/B1704-a-repeated-raise-gets-a-second-lease-of-grace.md) | A repeated raise got a second lease of grace | mended | `apiserver.TestAShortDipJustAfterARestoreHasNoPayFactorUntilTheSaleBeforeIsDeclared` | Less than full pay in the next lease is `assumed`, until the forgotten time is declared |
| [B1750](bugs/B1750-a-replayed-move-reaches-into-remembered-time.md) | A replayed move reached into remembered time | mended | `apiserver.TestADipBeforeAMoveIsReplayedIsBookedWhereTheHomeServed` | |
| [B1751](bugs/B1751-confirm-is-silent-about-moves-that-wait.md) | `device confirm` was silent about moves that wait | mended | `apiserver.TestAStatementHasNoPayFactorUntilTheRosterIsConfirmed` | There is no pay factor before `device confirm`, or while moves wait |
| [B1752](bugs/B1752-a-second-disaster-forgets-that-a-home-went-back.md) | A second disaster forgot that homes had gone back | said | `apiserver.TestASecondRestoreDoubtsTheRegionOfAHomeThatTheFirstHadPutBack` | `region_unknown`, unless the plan shows the product. It needs the later copy of the audit log |
| [C1960](bugs/C1960-a-leases-last-millisecond-lost-its-room.md) | A plan lost its room in its lease's last millisecond | mended | `shard.TestAPlanThatIsAcknowledgedInItsLastMillisecondIsInTheCeiling` | |

## Three that are limits

The known issues had three more wrong answers, which were never on the list. They are now among the limits.

| entry | why no mend exists in this design |
|---|---|
| Load comes back too fast | The limit is a quarter of the contract in ten seconds. A load comes back whole, at a time that [its id bounds](restoring.md), so that no thief can choose it. An even ramp of 45 s leaves under two points for chance, and one charger can be more. `slow_restore` leaves eleven, and is a small fleet's default. Under `droop` [the line itself falls faster](droop.md#the-two-limits-cannot-both-hold-for-the-whole-fleet). At the envelope's sustain time, the owner's bound comes first |
| A damaged leader is believed | To catch a wrong reply before it leaves, another node must work it out too. That is [endorsement](endorsements.md), which costs 40% of the wait and stays a variant. [The period](state-hashes.md) is our choice, but any period leaves such a window |
| A late meter takes equipment off offer | The agent sees equipment only through its meter. Slow equipment with a prompt meter gives the same readings, and must not be sold. No figure is wrong: less is offered |

## The size of the books

We aimed to leave `settlement` and `fleet` under the 15,650 lines that they had at 631aee1e, without their tests. **They have 16,343:** 7,989 and 8,354, where they had 7,865 and 7,781.
`deadcode` finds no unreachable function in either, and what the redesigns replaced is deleted. They have also passed work to the new packages `band`, `sales` and `annals`, which have 2,175 lines, so the books as a whole have grown by more.
The mends added mechanisms, such as the homes' denial of a dip and the rollout's spill, and `fleet` gained customers' tokens and the feed. We moved no more code merely to meet the figure.

## The testers' scripts

These play bugs on real processes, and were run at acb28086, six at a time on two busy cores. Those that gave no verdict were run again at da0d616e, three at a time.

| scripts | result |
|---|---|
| 15 of this list's mismatches, P701 to P715 | All pass. P715 did so in the second run, once its Python packages were there |
| 109 of 125 for earlier bugs | pass |
| B405, C409, C411, H405, H435 and H437 | gave no verdict at first, and passed in the second run. Most had timed out |
| B419 | found that a move by the authority was rationed as a token's. It passed once that was mended |
| S402 and S405 | sell more than homes offer, which the API now refuses. Copies that send `Prearm-Oversell` pass |
| B416 | waits for a region of loads to arm its whole share, and [it now arms 97 to 100%](admission.md#the-loads-margin). A copy that waits for 97% passes |
| H412, H421, N400, N426, O411 and S404 | do not pass, as at 631aee1e. S404 shows what was ruled to be right, and the rest stop before their verdicts |

The fifteen, and those last nine, were played again at 4391f607. The fifteen pass, and so do the three copies. The other six stop as before, and each is explained:

| script | why it gives no pass |
|---|---|
| H412 | Its charger is rated at twice the share, and is [rightly not armed](believing-readings.md) |
| H421 | Its battery is 15 s above its reserve, and is [rightly not armed](bugs/H420-a-response-held-its-baseline-past-the-limits.md) |
| N400 | It waits for a quorum that a damaged log no longer makes |
| N426 | It waits for the node to find damage that [the check has repaired](bugs/N426-the-scrub-missed-the-newest-reports.md) |
| O411 | It closes a statement whose contract is only assumed, which is refused |
| S404 | It sees the name that `device forget` blanks |
