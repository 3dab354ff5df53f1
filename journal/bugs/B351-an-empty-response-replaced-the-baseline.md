# B351: a response that commanded nothing replaced its report's baseline

Fixed. The audit at c63c2ebc failed `TestHandOverSchedules/1265950`, with goroutines running freely: a home "is settled against a baseline of -2500 W, but drew -1050 W just before it responded".

| time | what the battery, rated at 2,500 W, did |
|---|---|
| 42.7 s | It was exporting 1,050 W, and gave 1,450 W more for the first dip |
| 57.5 s | The second dip found it still giving, though its share was by then zero. A new report began |
| 59.8 s | It was handed back |
| by 82.7 s | Its home took all of its 2,500 W |
| 93.4 s | It was cut off and its lease ended, so its fallback began a response. It had nothing to give, so no command went out |

`startResponse` always put the present baseline in the report. So the record had the energy of the first 2.3 s, measured against -1,050 W, beside a `baseline_w` of -2,500 W. The manual says that this is the baseline at the first command. The energy was right.

We first suspected [B350](B350-three-from-starved-trials.md)'s change to when a battery may have resumed, which had just landed. But the unit test fails in the same way without it, and the line is in the first release.

## The fix

- **Delete the line,** since a command sets the report's baseline too. That fails `TestABatteryOnAStepResumesThoughItsDrawStaysTheSame`: a report with no command at all would keep a baseline from before the last dip.
- **Leave the baseline once a command has been in force in the activation,** even the last dip's. We chose this.

The test is `TestAResponseThatCommandsNothingLeavesTheReportsBaseline`. Without the fix the schedule passes orders 1 to 17, and fails order 18 with the audit's message. With it, orders 1 to 3 and 18 pass. It is kept.

A later response that did command still replaced the baseline of the last dip's remainder. Now the first stays once energy has been measured against it, and the record says `several_baselines`, by [B582](B582-a-plans-energy-is-booked-as-the-fallbacks.md)'s further notes. The test is `TestAReportStatesItsFirstBaselineAndThatThereWasAnother`.

The same audit had one other failure, [N354](N354-a-run-ended-while-a-home-resent.md).
