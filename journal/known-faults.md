# The faults that were known at 01cbffce

We collected every fault that the documents, the journal and the tests admitted at that commit. This table says what has become of each.
The [known issues](../docs/known-issues.md) describe the open ones for users. Bugs that were found later are in [the index](bugs/README.md). [The closed list](the-closed-list.md) has the tests of those that still gave a wrong answer at 631aee1e, and what is left of each.

- *Rest* is what remained of a bug that was otherwise fixed.
- *Exempt* means that a promise of that commit, or a numbered line of [its list](../promises/PROMISES.md), leaves the case out. We judged that by reading.
- *Attempt failed* means that a fix was built and not kept. Its page says why.
- *Marked* means that a test shows the bug, and is expected to fail. **An open row that says "no test" has none,** and many of those have only been read, and never played.

| id | fault | state |
|---|---|---|
| **Lost data** | | |
| [S13a](bugs/S13-what-a-stolen-node-leaves.md) | A stolen node throws a saved report away | [Attempt failed](endorsements.md). Marked |
| [K1](bugs/K1-a-shards-loss-undoes-a-revocation.md) | A shard's loss undoes confirmed changes | Fixed |
| [O168](bugs/O168-export-takes-a-dip-that-is-no-event.md) rest, [O201](bugs/O201-export-takes-an-undated-dip.md) rest | An export deletes the reports of a missed dip | Fixed |
| [K2](bugs/K2-salvaged-reports-reach-no-statement.md) | Salvaged reports reach no statement | Fixed |
| [K3](bugs/K3-given-up-disk-discards-its-reports.md) | A given-up disk discards its reports | Fixed |
| K4 | A restore or an accepted loss drops what came since | Exempt: promise 6 covers two lost disks |
| [N15](bugs/N15-skip-races-a-slow-entry.md) rest | A held seat that loses its disk applies a skipped entry | Fixed |
| [B60](bugs/B60-merged-reports-are-in-no-statement.md) | Merged reports are in no statement | No fix exists on a fixed disk. Real dips have room for nearly seven years under `static`, and about 11 weeks under FCR-D. The record says `unplaced`, which a test demands |
| [K5](bugs/K5-audit-log-lacks-a-decision.md) | The audit log lacks a decision | Fixed. An enrolment can still lack its second entry |
| [B113](bugs/B113-low-frequency-crowded-out-dips.md) rest | Hours at 49.8 Hz crowd dips out of the meter | Fixed |
| [B181](bugs/B181-long-kept-dip-posted-in-parts.md) rest | A long dip is posted in part | Fixed |
| [O180](bugs/O180-audit-copy-overwrote-a-binary-file.md) rest | `audit copy` overwrites a file of zeros | Fixed |
| [K6](bugs/K6-an-output-onto-a-backup.md) | An output onto a backup is not refused | Not a bug: the backup is kept beside it |
| K91 | A revision that cannot be recomputed holds up an upgrade | Exempt: [the guide](../docs/guides/upgrade.md) promises just that |
| **Too much power** | | |
| [C239](bugs/C239-relays-that-rise-together-in-a-cut.md) | Cut-off heaters rise together | Fixed, up to their ratings. [C491](bugs/C491-loads-just-over-their-ratings.md) has the rest |
| [C264](bugs/C264-a-false-response-counted-only-at-the-foot.md) | A false step is counted too deep | Fixed. That caused [C490](bugs/C490-a-false-step-holds-thirty-ratings.md), which is marked |
| K7 | Mixed products give a shallow dip more | Exempt: promise 5 |
| K8 | Old plans last a lease from a change's confirmation | [Mended later](bugs/K8-a-smaller-share-outlasts-a-shortened-lease.md) |
| K9 | Fallbacks pass 20% until homes hear of a smaller share | Exempt: that promise's own words |
| [B220](bugs/B220-scored-beyond-the-sustain-time.md) rest | Too much power after the sustain time | Fixed |
| K10 | Over 2% of cut-off sensors fail, or few homes see a dip | No fix exists. The warning `assumed_idle` gives the watts: `virtual.TestThePlansOfCutOffHomesAreSaidToBeAssumedIdle` |
| [C263](bugs/C263-a-response-began-unheard-beneath-another.md) rest | A report that is not yet proved is not counted | Fixed |
| [C8](bugs/C8-block-begun-by-wrong-clocks.md) rest | Wrong clocks start a block at the wrong time | Nothing can know it. The status says that there is no live meter, which a test demands |
| K11 | Load returns faster than 2.5% a second | No time. Marked: `device.TestLoadComesBackNoFasterThanPromisedUnderDroop` |
| **Wrong pay or record** | | |
| [B271](bugs/B271-scored-outside-its-own-date.md) | A faulty sensor's report is unplaced, or in another dip | Depth chooses no event, so the record says `unplaced` |
| [H40](bugs/H40-power-cut-loses-the-last-moment.md) | A power cut loses a response's last moment | Fixed from 0.6 s into a dip, with writes of 30 ms. No fix exists before the first write. Said: `cut_short` |
| [B8](bugs/B8-dip-with-a-refused-date.md), [B100](bugs/B100-kept-dip-dropped-after-a-spare.md) | A dip that the meter kept through a reboot is no event | Fixed, where the homes date it |
| [S13b](bugs/S13-what-a-stolen-node-leaves.md) | A report that a thief misdated stays so | [Attempt failed](endorsements.md). Marked |
| [B301](bugs/B301-a-slow-clock-ended-a-timed-product-early.md) | Several imports leave an event's length wrong | Fixed |
| [B302](bugs/B302-armed-time-under-an-earlier-leader.md) | Armed time stays on the wrong day | Fixed across a change of leader. No fix exists across a reboot of all nodes. Availability says which clock it trusted |
| [H70](bugs/H70-battery-resumes-gradually.md) | A step in a battery's demand reads as a ramp | No fix exists from the readings. The record says `unsettled_baseline`. Each report gives its baseline's age |
| [H14](bugs/H14-gradual-resume-loses-the-baseline.md) rest | A resuming car is settled short | No fix exists from the readings. The record says `unsettled_baseline` |
| K12 | A car's record ignores the battery that fed it | Exempt: promise 10 goes by the published baseline, which is the equipment's own draw |
| [H121](bugs/H121-thermostat-opens-in-a-response.md) | A heater is paid on past its thermostat | Exempt: promise 10 goes by the published baseline |
| [K13](bugs/K13-short-dips-were-settled-short.md) | Short dips are settled short | Fixed |
| [K14](bugs/K14-a-second-dip-paid-nothing.md) | A second dip pays nothing | Fixed |
| [K15](bugs/K15-a-meters-restart-misdates-a-crossing.md) | A meter's restart misdates a crossing | Fixed |
| [K16](bugs/K16-a-load-is-paid-after-it-leaves.md) | Up to 1 s too much is paid as a load leaves | Tried. No reading shows when it left. Faster reads narrow that, and were not kept. Said: `assumed_j` |
| K17 | Closing ignores the sustain time | Tried, and not shown |
| [K18](bugs/K18-a-clock-is-out-by-the-time-between-like-dips.md) | Clocks that are out by the time between twin dips | Fixed, where other reports show it |
| [B305](bugs/B305-one-sensor-outvoted-a-shard.md) rest | Five liars make a saved report `missing` | Fixed: it says `unplaced` |
| [K19](bugs/K19-a-few-large-unplaced-homes-close-unasked.md) | A few large unplaced homes close unasked | Fixed |
| [K20](bugs/K20-a-booking-vouches-for-a-stale-share.md) | A booking vouches for a stale share | Fixed |
| [B28](bugs/B28-exclusion-went-to-another-dip.md) rest | A replaced event hands on its exclusions | Tried, and not shown |
| [B351](bugs/B351-an-empty-response-replaced-the-baseline.md) rest | A record has one baseline for two responses | Fixed |
| K21 | An activation through two events is `unplaced` in the second | Exempt: promise 10 |
| [H57](bugs/H57-slowed-link-went-on-offering.md) rest | Slowly rising power is unpaid for up to 1 s | Tried, and not shown: power that came 1.6 to 2.4 s late, in a dip of 10 s, was paid within 2%. Held equipment is read every 0.2 s |
| [H55](bugs/H55-blip-not-paid.md) rest | Delivery is unpaid in a gap of readings | Cannot be known: equipment that was taken back reads the same. Said: `unmeasured_ms` |
| [B72](bugs/B72-scored-on-a-mean.md) rest, [B86](bugs/B86-steps-that-the-band-missed.md) rest | A score is estimated from a mean, or a coarse trace | B72 is fixed, with a second file. B86 was tried, and not shown: two falls between samples 2.5 s apart were paid in full |
| K22 | A record says `delivered`, with no energy | Only the checker allowed it, and no longer does. A report that names a plan with no share is `no_share` |
| [K23](bugs/K23-a-cut-recording-is-scored.md) | A recording that is cut at its hole is scored | Fixed |
| [B9](bugs/B9-revoked-device-has-a-record.md) rest, [B71](bugs/B71-enrolled-again-and-no-record.md) rest | A device is `membership_unknown` | Exempt: promise 10 |
| [K24](bugs/K24-a-home-is-paid-at-the-months-mean.md) | A home is paid at the month's mean | Fixed. Earlier time says `estimated` |
| [K92](bugs/K92-solar-panels-move-a-baseline.md) | Solar panels move a battery's baseline | Tried twice, and each fix was wrong elsewhere. Said: `solar_baseline` |
| **Wrong figure or answer** | | |
| K25 | A leader whose state differs answers for a minute | Open. It breaks line 57, and [five replicas cannot rule it out](endorsements.md). One try, with a device planted in a leader's state alone, did not show it |
| [B350](bugs/B350-three-from-starved-trials.md) | A node with a slow link is shown as unreachable | Fixed |
| [O311](bugs/O311-a-stale-node-listed-a-home-in-its-old-region.md) rest | A mover is on two pages, or none | Fixed. A split between two pages changes no home's place. A stale node's old region was tried, and not shown |
| [K26](bugs/K26-small-corrections-count-time-twice.md) | Small corrections count armed time twice | Fixed |
| [C140](bugs/C140-availability-by-the-shards-product.md) rest | One answer counts a cut-off shard | Fixed |
| [C170](bugs/C170-offers-published-over-a-smaller-cover.md) rest | Offers are published over a smaller cover | No fix exists. The loan is shown as unknown: `reserve.TestALoanThatMayBeOverASmallerCoverIsShownAsUnknown` |
| [B74](bugs/B74-numbers-used-again.md) rest | A revision's number is used again | A revision's number is exempt: line 93 promises only its name. Events were tried, and not shown: two restores of one backup, by clocks an hour slow, shared no number |
| K27 | A plan version is granted again | Tried, and not shown. A card that lies was not tried |
| [K29](bugs/K29-the-history-missed-short-alarms.md) | The history of alarms has gaps, and droop time can count as zero | Droop time is exempt: line 36 promises a lower bound. Every alarm that was seen or shown is recorded |
| K28 | Homes with no power count as armed, and a staircase is coarse | The first is exempt: promise 2. The second is fixed: [no sale counts on a step that is too large](admission.md) |
| **Security** | | |
| [S13c](bugs/S13-what-a-stolen-node-leaves.md) | One stolen node commands the fleet | [Attempt failed](endorsements.md). Marked |
| K30 | A node lies inside Raft | A stated limit: [five replicas cannot outlast two failures and a liar](endorsements.md). Marked: `multiraft.TestALeaderThatLiesCannotChangeASavedReport` |
| K31 | A home that loses packets keeps a thief's plan | [Fixed](bugs/K31-a-thiefs-plans-outlasted-the-wait.md) |
| K32 | Two stolen nodes forge reports | No time. Marked: `shardserver.TestTwoStolenNodesCannotForgeAReport` |
| K33 | A stolen authority cannot be replaced | Exempt: promise 9 |
| K34 | A stolen node uses a token that it has seen | No time. Marked: `node.TestAStolenNodeCannotUseATokenThatItHasSeen` |
| K35 | Three retired identities mislead an empty node | No time. Marked: `node.TestThreeRetiredIdentitiesGiveNoFleetConfigToAnEmptyNode` |
| [K36](bugs/K36-a-replaced-node-still-passes-as-a-server.md) | A replaced node's certificate passes as a server | The client alone cannot fix it, and no more was tried. Marked |
| K37 | A thief on a home's line keeps it | [No fix exists](bugs/K31-a-thiefs-plans-outlasted-the-wait.md), and a warning says so. The plan that a cut-off home keeps is counted |
| K38 | A thief makes delivery fall fast | Exempt: line 72 |
| [N8](bugs/N8-old-disk-honours-a-revoked-token.md) rest | A cut-off node honours a revoked token | No time. Marked |
| [S10](bugs/S10-forged-readings-of-clocks.md) rest | A stolen meter token is believed | A dip that the homes deny is withdrawn. The token can still hide one |
| K39 | Some acts of a stolen token stay | No time. Marked: `apiserver.TestTagsThatAStolenTokenReplacedCanBeFoundAgain`, for the tags. Line 39 promises that names stay taken |
| [S2](bugs/S2-a-flood-of-reads-stops-check-ins.md) rest, [S70](bugs/S70-revoked-token-kept-the-seats.md) rest | One token takes a route, or every seat | Fixed |
| [N5](bugs/N5-homes-lock-the-operator-out.md) rest | A stranger's connections push out an operator's | Fixed for a flood from one other address. The rest is marked: `door.TestAStrangerPushesOutNoOperatorWhoHasYetToShowAToken` |
| K40 | A flood stops check-ins | Exempt: line 68 |
| K41 | A revoked home follows its fallback while cut off | Exempt: promise 1 demands the fallback, whatever the connectivity |
| [S56](bugs/S56-home-withdraws-its-own-report.md) rest | A home is believed up to its rating | Exempt: promise 8 |
| [O53](bugs/O53-one-key-spelt-twice.md) rest | A key plus a point of low order is another key | Fixed |
| K42 | Some ports, pages and disks are unprotected | Exempt: lines 76 and 83, and nothing promises the rest |
| K43 | `forget` leaves names in copies, and releases are unsigned | No time. Marked: `apiserver.TestAForgottenHomesNameIsNotServedFromTheAuditLog`, for the audit log |
| [K93](bugs/K93-a-loss-lets-a-stolen-node-back-in.md) | A loss lets a stolen node back in | Fixed, by `cluster decide --audit` |
| K94 | A stolen node stops a test, or uses a widening | No time. Marked: `device.TestAStolenNodeCannotStopATest`, for the stop |
| **Crashes, hangs and stuck groups** | | |
| K44 | A fleet that is enrolling never re-arms | Fixed, as [N350](bugs/N350-a-joining-fleet-kept-the-links-full.md) |
| [N350](bugs/N350-a-joining-fleet-kept-the-links-full.md) rest | Homes that reboot together forget their pacing | No time. Marked: `device.TestAHomeKeepsItsPacingAcrossAReboot`. It shows the resends, and not full links |
| [K45](bugs/K45-a-hang-in-a-snapshot-was-not-announced.md) | A hang in a snapshot is not announced | Fixed |
| K46 | A skip is refused after its leader's death | No time. Marked: `multiraft.TestABadEntryIsSkippedThoughItsLeaderDiedOnMeetingIt` |
| [N352](bugs/N352-a-second-campaign-on-full-links.md) rest | A vote that takes over 1 s does not count | No time. Marked: `multiraft.TestAGroupElectsALeaderThoughVotesTakeOverASecond` |
| [N14](bugs/N14-two-failures-while-a-seat-moves.md) | With two nodes down, a restart stops a group | Exempt: promise 6 |
| K47 | Two nodes return just as two fail | No time. Marked: `multiraft.TestAGroupGoesOnThoughTwoNodesReturnJustAsTwoFail` |
| [N302](bugs/N302-a-broken-move-and-two-wiped-disks.md) | Two wiped disks stop a group whose seat moved | Fixed |
| K48 | After a blackout, one absent node stops every group | Exempt: promise 6 |
| [C173](bugs/C173-given-up-disk-held-up-an-election.md) rest | The kept disks are lost just after a loss | No time. Marked: `multiraft.TestALossIsAcceptedAgainWhenOnlyAGivenUpDiskIsLeft` |
| [K49](bugs/K49-a-dead-shard-holds-a-relearning-fleet.md) | One dead shard holds a relearning fleet | Fixed after a shard's loss. For the rest, no fix is possible. Marked |
| K50, K51 | Starved nodes confirm no change for long | No time, and no test |
| K52 | The books fill in five or six years | No time. Marked: `fleet.TestTheMeterCanPostHoweverOldTheBooksAre` |
| [B6](bugs/B6-undated-past-exhausts-nodes.md) rest, [B7](bugs/B7-long-event-exhausts-a-node.md) rest | Settling is refused, or times out | No time. Marked: `settler.TestAnEventIsSettledThoughThePastIsUndated`. The time-out has no test |
| [N50](bugs/N50-meters-backlog-kept-commits-slow.md) rest | Copies of a meter's backlog slow commits | No time. Marked: `virtual.TestAResentBacklogIsCommittedWholeOnlyOnce`. It shows the copies, and not the delay |
| K53 | The mesh is slow beyond 200 ms | No time. Marked: `mesh.TestALargeCallTakesFewRoundTripsBeyond200Milliseconds` |
| K54 | `pay --out` is slow after a restore | No time, and no test |
| [K95](bugs/K95-a-guides-loop-never-ends.md) | A guide's loop never ends on a wrong name | Fixed |
| **Other promises** | | |
| K55 | A region was planned at 80% | Fixed, as [B441](bugs/B441-leftovers-charged-to-every-product.md) |
| [C7](bugs/C7-loan-grew-as-a-cut-healed.md) | A dip begins as a cut heals | Attempt failed. Marked |
| [K56](bugs/K56-a-swap-in-a-timed-response.md), K57 | Regions are short in a change of product round a dip | Promise 5 forces K56. Only K56 is marked: `virtual.TestRegionsKeepTheirReserveThroughASwapInATimedResponse`. K57 did not show in four changes between static and droop, each just before a second dip |
| [C22](bugs/C22-growth-waits-for-responses.md) | A share that moves in a dip grows late | Attempt failed. Marked |
| [C2](bugs/C2-no-block-without-the-fleet-group.md) | No share grows without the fleet group | No fix is possible while a stand-down waits for no shard. Marked |
| [C20](bugs/C20-cut-off-region-delays-a-change.md) | Shares grow late beside a cut-off region | Attempt failed. Marked: `virtual.TestAShareMovesWithinALeaseFromARegionThatIsCutOff` |
| [C24](bugs/C24-refill-waits-for-a-cut-off-region.md) | The same under droop, after a dip | No time. Marked: `virtual.TestADroopShareMovesWithinALeaseOfACutOffRegionsResponses` |
| [C171](bugs/C171-two-stuck-sensors-left-a-region-short.md), [C340](bugs/C340-a-car-left-beside-false-responses.md) | Stuck sensors leave a small region short | Attempt failed. Only C171 is marked |
| [C235](bugs/C235-a-small-region-fell-to-72-percent.md) | A region of a few cars stays short | Fixed for a load of up to 30% of the share |
| [C321](bugs/C321-two-new-schedules-break-contained.md) | A lender waits for the borrower's largest loads | No time. Marked: `planner.TestALenderWaitsForNoLargeLoadOfItsBorrower`, in the planner alone |
| K58 | Cut-off loads draw less | Exempt: line 15 covers connected regions, and promise 2 goes by plans. The alarm `region_silent` says so: `reserve.TestTheAlarmOfACutOffRegionSaysThatItsLoadsMayDrawLess` |
| [C290](bugs/C290-loads-hold-a-long-product-at-first.md) | Loads that stop under a long product are not replaced | Fixed: [it takes no loads](admission.md) |
| [K59](bugs/K59-a-dip-in-a-hand-over-lost-pay.md) | A dip in a hand-over loses pay | Fixed. A share for which the loads have no sum [is refused](admission.md) |
| K60 | A fast hand-over leaves a hole | No time. Marked: `shard.TestAFastHandOverLeavesNoHole` |
| [K61](bugs/K61-a-lease-needs-its-witnesses.md) | A share's lease needs half of the nodes | Fixed, but for witnesses that restart, and loads under droop. For those, no time. Marked |
| [K62](bugs/K62-an-offline-home-held-its-share.md) | An offline home holds up a change | Fixed |
| [H57](bugs/H57-slowed-link-went-on-offering.md) | Equipment that has slowed responds late once | No fix exists. The record says `late`. Marked |
| K63 | An overloaded controller is late, and a stuck sensor stays on offer | Exempt: promise 1's limits, and line 80 |
| [H30](bugs/H30-release-undoes-the-owner.md) rest, [H112](bugs/H112-first-command-wiped-anothers.md) rest | Another's command is written over | No time. Only H112 is marked: `sunspec.TestACommandBetweenTheLookAndTheWriteIsLeftAlone` |
| [H90](bugs/H90-slow-meter-took-a-sound-home-off-offer.md) rest | A slow meter takes sound equipment off offer | No time. Marked: `agent.TestALateMeterDoesNotTakeSoundEquipmentOffOffer` |
| [O5](bugs/O5-superseded-restore.md), [O164](bugs/O164-restore-by-a-fast-clock.md) | A restore locks homes out | Fixed, with one command by the operator |
| K64 | A home knows no node's address | No time. Marked: `virtual.TestHomesGetBackInThoughEveryNodeThatTheyKnewIsGone` |
| K65 | No share rises for a lease after a restore | [Mended from `relearning_until` on](new-seeds.md#replacing-homes-while-a-shard-relearns). Before that, line 103 of the promise check forces it. Marked: `shard.TestHomesAreReplacedTwoLeasesAfterARestore` |
| K66 | With a site lost, re-arming takes over 30 s | No time. The benchmarks show it |
| [N354](bugs/N354-a-run-ended-while-a-home-resent.md) | Resends are slow after an outage in a storm | Fixed |
| K67 | A new home waits 15 s between sends | No time. Marked: `device.TestANewHomeIsArmedInTimeThoughItLosesAPacket` |
| [K68](bugs/K68-late-requests-hold-room.md) | Late requests hold room | Fixed |
| K69 | A moving home's lease ends as a majority is lost | Exempt: [the guide](../docs/guides/grow.md) promises no more |
| K70 | An outage in a swap ends leases | No time. Marked: `shard.TestEveryLeaseInASwapOutlastsAnOutageOfTenSeconds`. It shows the short leases |
| [N60](bugs/N60-signatures-collapse-a-starved-leader.md) | The first release's agents slow a storm | No time. Marked: `shardserver.TestAStarvedLeaderLeavesNoSignedReportForALaterCheckIn`, for the late reports |
| K71 | An import or an enrolment is partly done | Fixed for imports. An enrolment that fails part way says so, and has no marked test |
| [K72](bugs/K72-a-drivers-bad-setting-has-no-line.md) | A driver's bad setting is refused with no line | Fixed |
| [K73](bugs/K73-availability-before-the-founding.md) | Availability lists time before the founding | Fixed |
| **The checks** | | |
| K85 | The promise check leaves some lines unjudged | No time, and no test |
| K86 | `contained` excuses too much | [`shortfalls`](../internal/sim/check/README.md#shortfalls) judges cuts of a few homes, C7 and swaps. For droop's old steps, no time |
| K87 | The checkers' stated limits | The hand-back and each product's endurance are judged by both. For the rest, no time |
| K88 | Gaps in the checks of the books | A region that is left out of a month's totals now fails. For the rest, no time |
| [K89](bugs/K89-false-alarms-of-the-promise-check.md) | False alarms of the promise check | Attempt failed for line 23. Line 12 has no test |
| K90 | Tests that demand less than they did | No time |
