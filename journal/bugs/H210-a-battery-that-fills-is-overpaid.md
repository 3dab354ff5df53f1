# A battery that became full in a response was paid for charge that it could not take

- **Status.** Fixed. A baseline of charging ends when the room would have been filled, and the test has lost its mark. See [the baseline](../baseline.md). The rest of this page is the history before that.
- **Found by** a tester, on five real nodes with the unchanged programs, at 5a52152, and real agents.
- **Symptom.** Batteries charged at 4 kW, and one became full 3 s into a dip of 40 s. It was settled for 163 kJ and gave 10 kJ. In two runs the event was 1.81 and 1.86 times the truth, and 1.00 with batteries that did not fill.
- **Cause.** Delivery is the frozen baseline less the draw. The agent reads that the battery is full, but nothing lowers the baseline.
- **Test.** `TestABatteryThatFillsInAResponseIsPaidNoFurther` was expected to fail.
- **To try.** Take a full battery's baseline as 0 W at most, and command from that.
