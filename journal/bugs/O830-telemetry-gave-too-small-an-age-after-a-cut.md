# O830: telemetry gave too small an age after a cut in a dip

- **Status.** Mended in part: see [the small region](#in-a-small-region).

The age is fixed. That bug came with the fix of [O722](O722-telemetry-drops-power-that-is-still-delivered.md), and was never released.

- **Found by** a tester of that fix, on real processes.
- **Symptom.** An FCR-D share of 1,500 homes was cut from 600 to 200 kW in a dip. The frequency then rose, so that their curves gave 78 kW. After 14 s, telemetry said 157 kW, with an age of 4.4 s. With no cut it was right after 5 s.
- **Cause.** Power that outlasts its plan is summed from each home's last check-in, but `reserve.estimate` gave the age of the sample alone.
- **Fix.** The age is the mean of the two, by their power.
- **Test.** `reserve.TestAnEstimateIsAsOldAsThePowerInIt` fails without the fix.
- **Cost.** None. That part of the figure still follows the frequency only as homes check in, which took 23 s here. To sample it as well would add work to each check-in, and was not tried.

## In a small region

- **Found by** a tester of an aggregator's work. In a dip of 12 s, the grid operator's log said 5,125 W throughout, where the batteries gave 8,160 W.
- **Cause.** A home that gives all that it has checks in every 20 s. With no sample, telemetry gave the sum of the homes' last words, most of which were from before the dip. A sample of one home, heard as frequency fell, stood for ten seconds.
- **Fix.** A sample counts only with ten homes. Without one, the sum counts once every home has had its turn to check in. Until then the API says `activated_unknown`, the log's two powers are empty, their IEC 104 points are invalid, and the command and the console show `?`.
- **Tests.** `virtual.TestASmallRegionsTelemetryIsTrueOrUnknown` and `telemetry.TestAResponseThatIsNotKnownHasNoFigure`.
- **Cost.** No live figure in a dip's first seconds, nor for its first 30 s in a region of under about 60 homes. The event's statement has the measured series.
- **What is left.** A figure that is given is as old as it says, up to a check-in period, and so lags a moving frequency. Only more packets could mend that: [having every home check in at the crossing](../live-delivery.md#options) is a second storm.
