# The departure limit failed for a car that came back within one session

- **Status.** Mended.
- **Found by** a tester of the clients and connectors.
- **Symptom.** A charger kept its transaction while the cable was out. The car came back empty, was shed through its departure, and had 19 Wh of the 80 that it needed.
- **Cause.** What a car had taken was counted afresh only for a new transaction.
- **Fix.** It is also counted afresh after over 5 s of `SuspendedEV`, which is all that such a charger says.
- **Test.** `ocpp.TestACarThatMayHaveBeenAwayIsCountedAfresh` fails without it.
- **Run again.** With the tester's script the car is not offered, and has 84 Wh at its departure.
- **Cost.** A car that only paused by itself, or took over 5 s to wake, is offered less before its departure.
- **Attacked.** With real agents, the first case passed again. With any other status while the car was away, the limit still failed: see [H161](H161-car-away-under-another-status.md).
