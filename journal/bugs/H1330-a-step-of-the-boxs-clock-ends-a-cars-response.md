# H1330: a step of the box's clock ends a car's response

Fixed.

- **Found by** a tester of the clients and connectors, on real processes with mock equipment, at 1a9a2174. It breaks line 5.
- **Symptom.** The box's wall clock stepped by 5 s in a dip, under qemu-user and libfaketime. Within 6 s the car drew its 7,360 W again. It still did 15 s after a heartbeat had set the charger's clock.
  With no step it stayed paused.
- **Cause.** `ocpp.Charger.interpret` fails every sample for its skew, so the response is given up after 3 s. [H1320](H1320-a-chargers-clock-is-never-set-again.md) comes from the same check.
- **Fix.** H1320's. The charger is given the time at the first such sample, so one reading fails, and the response goes on. In the first case the car now stays paused.
- **Test.** `ocpp.TestAChargerWhoseClockIsOutIsAskedForAHeartbeat`. A charger that refuses to send one still loses its response.
