# L3559: a slow battery was paid for its home's kettle

- **Status.** Mended
- **Found by** a tester at full size, and then with 6,000 measured homes on real processes.
- **Symptom.** With no fault, in a long dip under FCR-D, a few records had too much energy, as 135,770 J for 134,295. The fleet was scored on 3,200 W where at most 2,621 were given.
- **Cause.** The checker was right. A home's load had risen during the response, by 922 W in that record. Near the foot of the line its battery was handed back, and went on to cover the new load.
  A draw that matches no recent setpoint shows that a battery has resumed. But for a slow one the device took *any* draw under the baseline for a setpoint older than the eight that it keeps.
  So the new load counted as delivered until the hand-back was overdue. If noise called for 7 W again before then, the old baseline stood for the whole of that response. Plain homes have no slow batteries.
- **Fix.** Only a draw that a setpoint of the last few seconds could explain is taken for one. The device keeps the largest of those.
- **Tests.** `device.TestASlowBatteryIsNotPaidForItsHomesKettle` fails without the fix. `TestASlowBatteryIsPaidUntilItHasObeyedEveryCommand` fails if the allowance for slow batteries is just deleted.
  The schedule Continuous 59 showed it too: a response of 6 W was settled for 34.6 J of 25. With the fix alone, the same play settles 24.7.
- **Cost.** 24 bytes in a device. Homes need the new agent, and records that are saved stay as they are.
- **What is left.** A rise of load that is smaller than a setpoint of the last few seconds looks like that setpoint. [No reading can show it](../../docs/baseline.md#what-no-reading-can-show) before the hand-back is overdue.
