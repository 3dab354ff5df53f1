# B1302: a longer sustain time is owed at once, with no lease to take it up

Fixed.

- **Found by** a tester of the core, on five real nodes with 400 simulated batteries and no fault, in two runs of two.
- **Symptom.** The sustain time was raised from 30 s to 15 minutes, and a dip of 80 s began a second or two later. Homes stopped as their valid plans said. The error was 56%, and the pay factor 0. A dip that came 35 s later was paid in full.
- **Cause.** A whole event was scored by the one sustain time that was due at its crossing. So a change in mid-event was missed too: a second dip was held to a time that had been lowered, or let off one that had been raised.
- **Fix.** A revision has `Sustains`: each sustain time whose plans may have been valid in the event. An activation is owed for the shortest since it began. Treating the old time as a `Former` sale would not do: that ends with the lease, and a response keeps the sustain time under which it began.
- **Tests.** `fleet.TestALongerSustainTimeIsOwedALeaseAfterItIsSet`, and `settlement.TestAnActivationIsOwedForTheSustainTimeOfItsPlans`, in which a fleet that stops too soon still loses its pay.
- **Cost.** One more field in a revision, which is empty unless the sustain time changed.
- **Attacked** on five real nodes. The script is paid in full. A closed statement of a dip in which the sustain time changed kept its records and series through an upgrade from each release, and a restore. The fix pays too much after a brief lowering: [B1490](B1490-a-lowered-sustain-excuses-running-responses.md).
