# V1670: a slow round trip dates a report of the middle of a dip

Open, and no fix exists. The record says `loose_crossing`. The energy and the event are right, but the home's power can show in the series as early or late as its date's uncertainty.

- **Found by** `TestGrowthSchedules/5200108`, under order 1, with the five commits up to 2df48f50, picked onto 6033c52f. It does not show at 2df48f50 itself.
- **Symptom.** `energy`: at 72.955 s the fleet was scored on 1,253 W, where 1,224 W was the most allowed. The north had lost power at 72.55 s, and one of its homes was scored on 53 W for 0.43 s longer. The checker allows 0.37 s on that network.
- **Cause.** That home was enrolled in the dip. It first had power from 70.28 to 72.55 s, and responded on its fallback. It heard the time once, in an exchange of 1.38 s, and took the middle. So it dated its crossing at 70.75 s, give or take 0.7 s, and the truth was 70.32 s.
  Settlement added 65 ms in going from the node's clock to the meter's, as it did for another home. A dip's shape corrects such a date, but this report saw neither end of its dip.
- **Why no fix exists.** In a slightly longer dip, take a home that has power 0.9 s later, and whose request is quick and whose reply is slow. It reads the same time and sends the same report. No one date is within 0.37 s of both.
- **A wrong guess.** We first blamed the rolled-back disks. The one such home that was responding was dated to within 40 ms.
- **What changed.** A report with energy that saw neither end, and whose date may be out by over 0.25 s, makes its record say `loose_crossing` (`settlement.TestARecordSaysThatOnlyASlowRoundTripDatesItsPower`).
- **The checker is unchanged,** so another draw can break `energy` in this way. We propose that for such a report alone it allow half of the home's quickest exchange in that boot, by the history's own times, and demand the caveat.
- **Test.** The schedule is kept, with its twin of `TestEmptyingSchedules`. Both pass under orders 1 to 3, but only because the course of the run has changed.
