# A dip whose times were refused stopped the meter, or was dropped

Where the homes cannot date such a dip, an alarm says so (`apiserver.TestADipThatTheMeterCouldNotDateIsAnAlarm`).

Fixed, wherever most homes' reports give the dip one time.

- **Found by** the review of 4872d94.
- **Symptom.** A dip just after the meter's clock stepped back stopped all later posts. A dip before the clock was set was thrown away.
- **Cause.** The cluster refuses a dip at times that it already has, or in the future. The meter offered the same batch for ever, or forgot it once a later run was taken.
- **Fix.** A refused dip is dated again, by a later run of its boot or by the last that was taken: the steps between them are known. A dip from before a restart is dated through a node's clock that both boots read. One in a boot's first minute may be moved by up to a minute, past a boot that ran fast. Refused calm no longer holds back what follows it.
- **Tests.** `refmeter.TestEveryDipIsAnEventWhateverTheWallClockDoes`, `TestADipOfABootThatNeverHadTheRightTimeIsDatedByTheNext` and `TestCalmThatRepeatsDoesNotHoldBackLaterSamples`, which failed before.
- **Run again.** In both of the review's cases every dip is an event.
- **Cost.** A dip just after a step back is stated by the old clock, and so is as wrong in UTC as that was. While a boot's clock has never been right, its refused dip waits, and later samples wait behind it. If that boot ends and shares no node's clock with the next, nothing can date the dip.
- **Attacked.** A tester of this fix ran the review's cases again, played 400 random mixes of steps, outages, lost answers and restarts in virtual time, and restarted and doubled a real meter in a dip. No real clock was stepped. That found three faults:
  - *A dip was posted twice.* A second meter that started in a dip took the refusal for a fast boot, and moved the dip by 15 s: on real processes, 8 s became an event of 23 s. A move is now tried only once the moved time is 5 s past, when a live meter has used it. The same run gives 8.1 s. (`TestAMeterThatStartsBesideAnotherDoesNotRepeatItsDip`)
  - *A dip was lost* if the clock stepped and the meter restarted, both in an outage: the last clock that the cluster took was only in memory. It is now on disk with the dips, which changes `reference.state`. (`TestADipWithARefusedDateSurvivesARestartInAnOutage`)
  - *One dip was dated by two clocks,* and so was too long, if the clock stepped again while half of it was posted. The rest now keeps to the clock of the start. (`TestADipIsAllDatedByOneClock`)

  Each test failed before, and all 400 mixes now pass. A dip behind a fast boot is now posted up to 65 s late.
- **A meter that took over.** If the first meter stopped within about a minute of that dip, the second still posted it again. Waiting did not mend this, since a stopped meter looks like a fast boot.
  - *Fix.* The cluster now tells. A node's clock that both meters have read says which of the second's samples are of moments that the first has posted. If their dip is already an event, they are left out.
    If the first stopped in the dip, the rest is taken by the first's clock, in one post. A meter that starts in a dip reads the clocks at once, and waits 2.5 s to post, so that the two overlap.
  - *Tests.* `TestAMeterThatTakesOverFromAnotherDoesNotRepeatItsDip`, whose stand-in for the API now passes the trips on, and `TestAMeterThatTakesOverPostsEachDipOnceWhateverItsClock`, with clocks up to 50 s apart. Both failed before.
    `TestADipThatTwoMetersSeeIsMeasuredByOne` failed without the wait.
  - *Run again.* On real processes, one meter took over after a dip of 10 s, and another in the middle of one. Each was one event of 10.0 s.
  - *Cost.* The rest of a dip that is taken over is posted 5 s after it ends, or after 100 s if it is longer. From then on a long dip goes by the second's clock.
  - *What failed.* Leaving the shared samples out, and taking the rest by the second's own clock, made the event 14 s too long when that was 1 s slow.
- **Attacked again.** A tester of the second fix only read it, and ran its tests. Nothing was found.
- **Attacked a third time.** On real processes, two meters ran side by side for a minute, and the first was killed in a dip of 10 s. It was one event of 10.0 s, and the next dip was right too.
  In virtual time, 280 mixes of start, stop and a clock up to 20 s out found [B85](B85-takeover-after-a-gap.md). They also showed two costs. A second meter that is 2 s slow shortens the event by up to 2 s.
  One that is 20 s slow, and has run for over a minute, cannot post the rest of the dip, and its later dips wait until its clock is set.
- **A slow second meter.** Both are mended. The cluster did not move samples forwards, for fear of forged trips. It now does, but no further into the future than any post may be.
  A whole dip is also taken by the first meter's clock if the second ran beside it, is up to a minute slow, and dates the dip before the first stopped. That too held back every later dip.
  - *Tests.* `TestAMeterThatTakesOverALittleSlowDoesNotShortenTheDip` and `TestAMeterThatHasLongRunSlowPostsEveryDipWhenAnotherStops`, whose cases failed before. They are in virtual time; no real clock was set wrong.
  - *What failed.* Taking such a dip from any slow meter also changed the date of one after a restart, and `TestEveryDipIsAnEventWhateverTheWallClockDoes` failed.
  - *Cost.* Clocks within 0.5 s of each other are still taken to be alike after a gap. A second meter that was over a minute slow still had to have its clock set: see below.
- **Attacked,** by another, by reading only. No harm was seen in the fix for a slow second meter. A post that is sent again is left out as a known dip, nothing is moved over a minute into the future, and a dip that is refused changes nothing.
- **A second meter that is over a minute slow.** Its dips waited until its clock was set. The limit of a minute guarded nothing, since another check keeps samples out of the future, and it is gone.
  `TestASecondMeterThatIsMinutesSlowPostsEveryDipWhenAnotherStops`, with clocks from 61 s to an hour slow, failed before. It is in virtual time.
- **What that left.** A boot's clock is so wrong that its dip is refused, and the boot ends before it reads a node's clock that a later one reads too. The dip may then have come at any time between the boots on either side, and every such time leaves the same disk.
  A guess would pay for a dip at the wrong time. So there was no event until a recording was imported.
  The meter dropped such a dip in silence. It now logs an error, with the refused date and the lowest reading (`TestADipThatNothingDatesIsNotDroppedInSilence`, which failed before), and keeps the samples: see [B100](B100-kept-dip-dropped-after-a-spare.md).
- **Attacked a fourth time.** The end of the minute's limit was only read, and no harm was seen. Mixes of two meters in virtual time found [B122](B122-lost-answer-stopped-the-meter.md) and [B124](B124-slow-spare-leaves-no-room.md).
- **The alarm.** A dip that nothing dates raises `meter_dip_refused`: see [B100](B100-kept-dip-dropped-after-a-spare.md).
- **The kernel's clock** ([`machine.go`](../../internal/agent/refmeter/machine.go)) **mends a restart of the program. It does not mend a restart of the machine.**
  The proof overlooks that a "boot" is one run of the program, and the kernel's clock outlives that. So each boot writes down once when that clock read zero, with the kernel's boot id.
  A later boot lends its trips to a refused run that has none, dated as that run would have dated them. The rules above then place the dip. It is about 70 lines, and changes nothing in the cluster.

  | in virtual time | the program restarts | the machine restarts |
  |---|---|---|
  | this page's open test, and B100's | both pass: 25 ms out, and 10.006 s for a dip of 10 s | both fail |
  | five clocks, from a day slow to a day fast | 15 of 15 give one event at its true time: alone, beside a spare, and with another boot between | 5 of 5 are set aside, with no event |

  The assertions are unchanged, but for the first column the tests' meter is given a kernel's clock. It was not tried on real processes, nor with a suspend, and has had no second reader.
  It adds a stored file, `machine-clock.json`, which means nothing after the machine restarts.
  *Not built:* to bound the date by the boots on either side. That leaves as much doubt as the machine was down, which is too much to place a report.
- **The homes' reports mend a restart of the machine.** The proof looked only at the meter's disk, but the homes saw the dip too. The meter offers each refused recording to `POST /v1/meter/undated`, with its boots on each side.
  The node reads the reports from the trace's gaps between those. If most of the fleet, less any one home, has the dip's shape at just one time, it imports the recording there ([undated.go](../../internal/core/settlement/undated.go)).
  - *Test.* `apiserver.TestTheHomesDateADipThatTheMeterCannot` runs the meter against five nodes, in virtual time. The crossing is within 0.2 s, and the event is scored. It replaces the two marked tests, which had no homes. It was not tried on real processes.
  - *Cost.* A route, and one write to the meter's disk in each run. The event is dated by the homes, so its score cannot show that all of their sensors were slow.
  - *Where nothing can date it,* the alarm stays and there is no event: if two times fit, if too few homes have dated reports, or if another meter posted a like dip between those boots. A lost answer also leaves the alarm, though the event is made.
    Meters of earlier releases do not offer their recordings.
- **Attacked** after the last fix, by another, on real processes, with a new monotonic clock for each start of the meter. Square dips were dated to 0.04 s, two in one recording too. A released meter ran on the new meter's state. A recording that a released meter had refused was dated, but had no calm before its dip, and so no pay factor. The race detector found nothing in the test.
  That found [S870](S870-a-meters-token-held-up-backups.md), [B871](B871-an-earlier-dip-dated-a-recording.md), [B872](B872-a-shallow-dip-was-dated-early.md), [B873](B873-one-home-moved-an-undated-dip.md), [B874](B874-timed-responses-dated-no-dip.md), which are fixed.
