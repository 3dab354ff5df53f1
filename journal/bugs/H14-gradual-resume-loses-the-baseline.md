# A car that resumed gradually lost its baseline

Unknowable, and said. A car that is called as it resumes is settled short if its meter measures once a second: by 42% in the test, where the ramp takes 1 s. Its record says `unsettled_baseline`, which
`device.TestACarWithASlowMeterThatIsCalledAsItResumesSaysThatItsBaselineIsUnsettled` demands. No test is marked any more.

- **The first case.** Fixed. A car in a pause keeps its baseline, and that test has lost its mark. No reading can tell a car that is shed before it is measured twice from another, so its record says `unsettled_baseline` (`TestACarThatIsShedBeforeItIsMeasuredTwiceSaysThatItsBaselineIsUnsettled`). See [the baseline](../baseline.md). The rest of this page is the history before that.
- **Found by** a tester of the clients and connectors.
- **Symptom.** Under droop, cars that ramp up over 2 s and 4 s were shed again while they resumed. They were settled 93 kJ and 57 kJ, for about 240 kJ each.
- **Cause.** After a hand-back, the first change in the draw was taken for what the home wants, though it was a point on the ramp, or noise. The next shed froze it as the baseline.
- **Fix.** A load resumes only by rising, by over 2% of its baseline. Its baseline stays until the draw is back there, or has not risen for 1.5 s. While it goes on rising it counts as delivering, past the usual 5 s too.
- **Tests.** `device.TestACarThatResumesGraduallyKeepsItsBaseline` failed before. `TestACarThatRampsToALowerPowerHasThatAsItsBaseline` is a guard.
- **Run again.** The tester's three cars, with real agents and nodes, are settled 1.6% to 1.9% over the script's figure, as is its control.
- **Cost.** A load that resumes at a lower power, and is shed again within 1.5 s, keeps its old baseline for that response. Batteries are treated as before.
- **Attacked.** A tester of this fix ran the first case again (1.7% and 1.8% over, the control 2.1%), and then other cars, with real agents and nodes, before and after the fix. All were handed back for about 2 s, and shed for 30 s more.
  One that resumed at 3.5 kW of its 7, 1.2 s before the second shed, was settled 91% over. Before the fix it was 7% over, so the fix made that worse; if no reading fell in between, it was 95% over either way.
  One that draws 400 W for 3.5 s before its full power was settled 86% short, before and after.
- **Second fix.** The wait was by the clock, and ignored what the readings showed. A load has now *stalled* once a new measurement shows no rise, in twice the time that its last rise took. If it is shed then, its draw is its baseline; if it rises again first, the old one stays.
  A meter that jitters at rest has made no new measurement while it repeats itself. The agent reads equipment twenty times a second for 5 s after a hand-back, and not 1.5 s.
  - *Tests.* `TestACarThatIsShedAsItResumesHasWhatItWantsAsItsBaseline`, `TestACarThatHasJustResumedAtALowerPowerIsPaidForThat` (90% over) and `agent.TestEquipmentIsReadOftenWhileItMayBeResuming` failed before. `TestAMeterThatRepeatsItselfDoesNotEndARamp` is a guard.
  - *Run again.* The tester's script was not kept, so the case was made again with a real agent, nodes and an emulated charger, under the static product. A car resumed at 3.5 kW of its 7, and was shed again about 1 s later. It was settled 100% over before, and 0.2% short after. So was one that resumed only after 2.1 s.
  - *Cost.* 70 more readings at each hand-back. A load that rises in stairs, or whose meter is slow and has no jitter, is underpaid if it is shed on its first stair, as it was before the first fix.
  - *Attacked,* by its author, with 9,600 sheds at random moments, for ramps of up to 8 s, and meters of up to 15 W noise that measure 1 to 20 times a second. Of cars that stepped to half power, 2% kept the old baseline with a fast, quiet meter (66% before), 21% with a noisy one (77%), and 64% with a slow one that jitters (90%).
    No car that ramped to its old power lost its baseline, unless its meter was slow and had no jitter: then up to 20% did.
  - *What failed.* A fixed wait of 0.5 s: a ramp that is read once a second then loses 81%.
- **Left at the time, with proof.** A report is made of the readings up to the release, and a shed load reads zero. So two cars with the same readings up to the shed get the same report, and if they want different powers it is wrong for one. The shed cannot wait to see more (promise 1), and no driver's equipment says what it wants.
  - A car that pauses at 200 W on its way to 3 kW reads just as one that wants 200 W. Both are paid for 200 W, so neither is overpaid. `TestACarThatIsShedInAPauseHasWhatItWantsAsItsBaseline` was expected to fail.
  - A car that resumes at a lower power, and is shed before a measurement shows it standing still, reads just as one on a ramp to its old power. Both keep the old baseline, since a car that ramps does so every time. The window is 0.15 s, or a slow meter's period, and was 1.5 s.
    Before the first fix this one was paid rightly, and the ramp was not. `TestACarThatIsShedBeforeItIsMeasuredTwiceHasWhatItWantsAsItsBaseline` was expected to fail.
- **Attacked again.** With a real agent and nodes, a car that resumed at 3.5 kW of its 7, and was shed 0.6 s later, was settled 0.2% short. Batteries had the same bug: see [H70](H70-battery-resumes-gradually.md).
  The proof holds for the pause, and for a slow meter. It is too wide for a fast one: promise 1 leaves room to wait 0.15 s for a second measurement, as a battery's response already waits for one.
- **What failed: that wait.** It was built, for up to 0.15 s and only where the probe left room, and tried in a test with cars that were shed again at 20 moments. A car that resumed at half power had the wrong baseline once, and not 4 times.
  But one that paused at 200 W had it 19 times, and not 16: the second measurement is the same for both, so the wait only moves the error. It also doubled the time to the command, to 0.3 s, which a car that is slower than the probed one cannot spare (promise 1). It was not kept.
- **Third fix: hindsight.** The proof leaves out a load that is handed back again before the release, as under droop. If it was shed on its way back, its draw 10 s after that next hand-back is now taken as what it wanted, provided that lies between its draw at the shed and its old baseline. The activation's points and energy are put right from the shed on. No report waits.
  - *Test.* `device.TestACarThatWasShedOnItsWayBackIsPaidForWhatItComesBackTo`. Without the fix its cars are 93% short and 99% over.
  - *Measured,* in the device's test rig and not on real processes, with 1,000 cars of each kind, shed again at a random moment for a minute. Half had a meter that measures once a second, and half a noisy one. The sum of the errors, against what was delivered:

    | the car | before | after |
    |---|---|---|
    | ramps to its old power | 5.1% | 1.8% |
    | resumes at a lower power | 43% | 13% |
    | pauses at 200 W | 65% | 35% |
    | ramps, and its wants change while it is shed | 23% | 20% |
    | resumes lower, and they change again | 41% | 26% |

  - *Cost.* A load whose wants change in the second shed is paid for the new ones throughout: in the fourth row 174 were over 5% short, and not 67, while 620 were over 5% too high, and not 747.
  - *Still open.* Nothing is put right if the release comes first, as it always does under the static product, if the load is shed once more in those 10 s, or if a noisy meter has filled a stretch of points, which may have been sent. Holding the report back would break promise 4, as [H121](H121-thermostat-opens-in-a-response.md) found.

The newest change here, made after 5a52152, has not been attacked. It was not run again on real processes.

## No fix exists for the slow meter

A car whose slow meter has caught it on its ramp reads just as one that has stepped to that power for good.
`device.TestTwoCarsThatReadAlikeButWantDifferentPowersBothSayThatTheirBaselineIsUnsettled` plays the marked case beside such a twin. Every reading is the same up to the release, the energies differ by over 30%, and both records say `unsettled_baseline`.
