# O830: telemetry gave too small an age after a cut in a dip

Fixed. It came with the fix of [O722](O722-telemetry-drops-power-that-is-still-delivered.md), and was never released.

- **Found by** a tester of that fix, on real processes.
- **Symptom.** An FCR-D share of 1,500 homes was cut from 600 to 200 kW in a dip. The frequency then rose, so that their curves gave 78 kW. After 14 s, telemetry said 157 kW, with an age of 4.4 s. With no cut it was right after 5 s.
- **Cause.** Power that outlasts its plan is summed from each home's last check-in, but `reserve.estimate` gave the age of the sample alone.
- **Fix.** The age is the mean of the two, by their power.
- **Test.** `reserve.TestAnEstimateIsAsOldAsThePowerInIt` fails without the fix.
- **Cost.** None. That part of the figure still follows the frequency only as homes check in, which took 23 s here. To sample it as well would add work to each check-in, and was not tried.
