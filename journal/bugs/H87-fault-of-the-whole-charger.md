# A fault of the whole charger was ignored

- **Status.** Mended.
- **Found by** a tester of the fix of H51, by reading.
- **Symptom.** A charger failed 5 s into a dip of 14 s, and said `Faulted` only for connector 0. With a real agent it was settled 100 kJ for 33, and went on offering.
- **Cause.** Only the status of the agent's own connector was heeded.
- **Fix.** A connector that draws nothing is idle while the whole charger is `Faulted`. OCPP does not tie the two, so a fault that the car is seen to charge through is forgotten.
- **Tests.** `ocpp.TestAChargerThatHasFailedAsAWholeIsIdle` fails without it.
- **Run again.** It is settled 38 kJ for 34, which is the time to the next reading, and offers nothing. One that charged through its fault is paid in full.
- **Cost.** A fault that would not have stopped the car, and comes while it is paused, ends the pay for that response.
- **Attacked.** With real agents. A fault 5 s into a dip was settled 38 kJ for 34, and one that was cleared at once was within 0.3%. One that came just as the dip began was forgotten: see [H91](H91-charger-fails-as-a-dip-begins.md).
