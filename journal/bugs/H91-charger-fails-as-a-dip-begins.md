# A charger that failed just as a dip began was paid for all of it

- **Status.** Mended.
- **Found by** a tester of the fix of [H87](H87-fault-of-the-whole-charger.md).
- **Symptom.** A charger said `Faulted` for connector 0, 0.25 s after the crossing, while it still showed power. With a real agent it was settled 98 kJ for none.
- **Cause.** The first sample with power was taken to show that the car charged through the fault.
- **Fix.** Only power that comes 2 s or more after the fault shows that.
- **Test.** `ocpp.TestAFaultIsNotForgottenWhileTheCarWindsDown` fails without it. `TestAChargerThatHasFailedAsAWholeIsIdle` expected a fault to be forgotten at once, which is this bug. Its car now charges through the fault for 2 s.
- **Run again.** It is settled nothing. One whose fault was cleared at once is within 0.1%.
- **Cost.** A fault that would not have stopped the car, and comes under 2 s before a dip, ends the pay for that response.
- **Attacked,** by another, by reading only. No harm was seen beyond the cost above. A fault that is repeated while it stands does not start the 2 s again, and any other status of the charger ends it at once.
