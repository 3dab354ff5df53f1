# A gap was paid from before its own dip

- **Status.** Mended. The fifth fix of [H55](H55-blip-not-paid.md) caused it.
- **Found by** a tester of that fix.
- **Symptom.** A read of a slow heater hung just after a brief dip's command, and a second dip began before it timed out. In a test, the second report had 20.9 kJ for 6.25 s at 3 kW.
  Five real heaters' second reports were cut by the cluster to all that their rating allows, 1.7% over their control's.
- **Cause.** The gap began when the command must have been obeyed, though that was in the first dip.
- **Fix.** It begins no sooner than its own activation.
- **Test.** `device.TestAGapIsNotPaidFromBeforeItsOwnDip` fails without it.
- **Run again.** The five were settled 0.1 to 0.4 kJ less.
- **Cost.** The first dip's part of the gap is in neither report, as H55 says of any gap in which another dip begins. The meter took these two dips for one event, so the five were 12% short in it, and 10 to 11% before.
- **Attacked.** The first case was run again with real agents, and gave the same figures. The rest was only read. Nothing was found.
