# A noisy power meter moved a battery's baseline

- **Status.** Mended.
- **Found by** the review of 4872d94.
- **Symptom.** Under droop, with 5 W of noise, batteries reported 3.3% less than they delivered.
- **Cause.** The device took any change in the draw as a sign: first of the battery's lag, and after a hand-back that it had resumed. Noise gave both too early, so part of the response became the baseline.
- **Fix.** A device notices a draw that moves a little even at rest. For such a battery it goes by time alone, and takes the lag to be the probe's. Exact meters are treated as before.
- **Tests.** `agent.TestBatteriesWithNoisyPowerMetersReportWhatTheyDelivered`, at 5 W and 20 W. It failed before.
- **Run again.** The review's 100 homes are within 0.3%, on its own trace and on the Nordic one. Harsh 4100036, hand-over 4100047 and slow 4100004 pass, in two orders each.
- **Cost.** With such a meter, a fall in the home's own demand just after a hand-back counts as delivered for under a second. Noise is noticed only after three readings at rest.
- **What failed.** A trial fix ignored all small changes, on exact meters too, and overpaid by up to 11% in those three schedules. It was not taken.
- **Attacked.** A tester of this fix ran the review's case again, as a test, and read the change. Nothing was found.
