# B582: a plan's energy is booked as the fallback's

Fixed.

- **Found by** a tester of [C408](C408-a-dead-plan-answered-a-second-crossing.md)'s fix.
- **Symptom.** A static home answered a dip by its plan, in a fleet that allowed FCR-D, and was then cut off. Frequency rested at 49.93 Hz and dipped again, which its fallback answered. Its record had the status `fallback` and plan version 0. All of its 322 kJ were in `fallback_energy_j`, though at most 26 kJ came after the second crossing. `energy_j` was right.
- **Cause.** Since that fix an activation can hold several responses, and its report named only the last. What was left of the last dip's response was always booked to the next dip's plan or fallback.
- **Fix.** The device divides its energy between plans and the fallback as it goes (`device/credit.go`). The report names the first plan that it responded under, and a further note has the other source's part. That travels in a new option, which older nodes skip.
- **Not chosen.** Naming the first or the largest response, with no note, would only move the error.
- **Tests.** `device.TestAPlansEnergyIsNotReportedAsTheFallbacks`, `TestAReportDividesItsEnergyBetweenPlansAndTheFallback` and `settlement.TestARecordOfSeveralResponsesSaysWhatEachGave`.
- **Cost.** Such a report takes about 5 bytes more on disk, and its request up to 20. Others are unchanged.
- **Attacked.** By reading only, which found nothing.
