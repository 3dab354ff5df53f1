# A battery that resumed gradually took its own last response for its baseline

Unknowable, and said. A step in demand can read as a ramp, and the record then says `unsettled_baseline` (`device.TestABatteryWhoseProbeIsOldSaysThatAFallInDemandMayBeARamp`).
A change after a meter's last measurement is not seen at all, so each report states its baseline's age: the time since that reading, plus the probe's time for the meter to show a command.
`prearm device show` prints it, and over 1.5 s the record says `old_baseline` (`device.TestABatteryWithASlowMeterSaysHowOldItsBaselineIs`). At 1 s, about a tenth of sound batteries' records would say so, since they are read once a second. No test is marked any more.

- **The first case.** Fixed. A late, small first rise is taken for a ramp, and that test has lost its mark. No reading shows where a ramp to another demand would have ended, so the record says `unsettled_baseline`, and what it assumed (`TestABatteryThatIsCalledOnItsRampToAnotherDemandSaysWhatItAssumed`). See [the baseline](../baseline.md). [The last section](#a-fall-in-demand-that-read-as-a-ramp) is later. The rest of this page is the history before that.
- **Found by** a tester, on real processes.
- **Symptom.** An inverter's own controller took over at 1 kW/s, and a second dip came 1.5 s after the hand-back. It was settled 31 kJ for 105 kJ.
- **Cause.** The first change in its draw was taken for what the home wants. [H14](H14-gradual-resume-loses-the-baseline.md) was mended for loads only.
- **Fix.** A home's demand changes all the time, so one rise is still taken for that. A second within 1.5 s, of over half the size and more than the meter's noise, shows a ramp.
  The battery then keeps its baseline, and counts as delivering, until it is back there or stops rising.
- **Tests.** `device.TestABatteryThatResumesGraduallyKeepsItsBaseline` failed before. `TestABatteryThatResumesAtAnotherDemandHasThatAsItsBaseline` is a guard.
- **Run again.** With a real agent and nodes the tester's case was 68.5% short before, and is 0.3% short. With 15 W of noise on its meter it is 0.8% short. The tester's droop case was not run again.
- **Cost.** A battery that steps to a lower demand, which then rises by half as much again, keeps its old baseline if it is called in the next 1.5 s. So does one that is still on a ramp to a lower demand.
  [Six million homes](../six-million.md#one-record-in-36-million) met the first case once, and it broke `energy`.
- **Left at the time.** Until the second measurement, a ramp reads just as a step to a new demand, and is paid as one. That is 0.1 s with a fast, quiet meter, and up to 2 s with one that measures once a second, which promise 1 leaves no time to wait for.
  Nor is a ramp seen that leads away from the old baseline. `TestABatteryThatIsCalledBeforeItsRampIsMeasuredTwiceKeepsItsBaseline` was expected to fail.
  A battery that is called on a ramp to another demand keeps its old baseline, and so is paid too much or too little, by that change. Its readings are those of a ramp to the old one.
  `TestABatteryThatIsCalledOnItsRampToAnotherDemandHasThatAsItsBaseline` was expected to fail.
- **What failed: remembering a ramp.** A battery whose last hand-back was a ramp had its first rise taken for one too. That was built, and played 6,400 times: four rates, four meters, five demands, and 80 moments for the next dip.
  It mended 48 underpaid responses, and overpaid 103 more, where the home's demand had fallen or noise looked like a rise. It was not kept.
- **What failed: hindsight.** [H14](H14-gradual-resume-loses-the-baseline.md)'s third fix was built for batteries too: the draw 5 s or more after the next hand-back, if that came before the release, replaced the baseline. It was played with 1,000 batteries, at four rates and with two meters.
  With a demand that never changed, 189 were over 5% wrong, and not 217. But a home's demand does change: with changes of about 100 W, 274 were wrong and not 255, and with 400 W, 601 and not 436. The sum of the errors fell by only 1 to 3 points, from 12 to 16%. It was not kept.
- **Attacked,** only by reading, which found nothing beyond the costs above. The first tester's script could not be run again as it is: the probe now refuses its slow battery, for a revert timer that seems late.

## A fall in demand that read as a ramp

In [the run of six million homes](../six-million.md#one-record-in-36-million), a hand-back lifted a battery's draw by 175 W, and a fall in demand by 1,063 W a second later. A ramp on a slow meter gives the same readings.
The 18% was luck: with a smaller fall, the same rule reports 62.8 kJ for 12.0.

| option | result |
|---|---|
| Ask that the second rise be at most twice the first | Not built. A slow meter's first rise is any part of a stair, so half of those ramps would be missed. Two falls of a like size would still pass |
| Learn from each hand-back whether the battery steps | Not built. It cannot help a home's first |
| Wait only for the time to obey, for every battery, since the probe refuses slow meters | Not built. An inverter's own controller may still climb by one stair a second |
| **Have the probe see whether the battery comes back in one step** | Chosen. The probe already watches a hand-back, and now notes whether it went from 90% to 10% between two readings. Such a battery is at rest once its draw has stood for its time to obey |

`device.TestAFallInDemandIsNoRampForABatteryThatStepsBack` has 336 cases. 180 were over 2% out, and none is. The simulator's batteries come back in one step, and their devices are told so. The six million were not run again.

We kept a short wait, and not none, since a probe of a quarter of the rating can take a quick ramp for a step, and firmware can change. `TestABatteryThatOnceSteppedBackKeepsItsBaselineOnARamp` guards that.
So a fall within that wait, with a dip as soon after, is still taken for a ramp. So are the old cases, for a battery that ramps or whose probe is older than this.

## No fix exists from these readings

A ramp to the old demand, and a step followed by a fall in demand, read the same until the dip, and promise 1 forbids waiting. Only a meter on the whole home could tell them apart.
So the record must say what is in doubt. Of 1,440 cases that we played, 219 were overpaid by more than 2%, and each of those said `unsettled_baseline`.
`device.TestABatteryThatIsOverpaidForAFallInDemandSaysSoAndByHowMuch` now demands that, and that `assumed_j` covers the excess, to 2% of the record.
Another 71 were underpaid with no caveat. In 51 the meter measured once a second, and in those of the rest that we read, the draw was climbing to a new demand after a rest.
Now any call within 1.5 s of a rise after a hand-back has the caveat, unless the draw is back at its old baseline. In `device.TestABatteryThatIsUnderpaidAsItComesBackSaysSo`, 6 of 200 cases had none before, and none lacks it now.

That did not mend a meter that measures once a second: 19 of its 100 cases still have no caveat. The demand fell after the last measurement, so the readings are those of a home whose demand stood still.
That can happen before any dip, and only a caveat on every such record would cover it. `device.TestABatteryWithASlowMeterSaysThatItIsUnderpaid` is expected to fail.
