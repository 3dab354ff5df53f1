# H1320: a charger whose clock is out is never given the time

Fixed.

- **Found by** a tester of the clients and connectors, on real processes with mock equipment, at 1a9a2174. It breaks B1. The shortfall is reported.
- **Symptom.** A charger sent a heartbeat only after 60 s with no other message, as OCPP 1.6 allows. 200 s after its clock was put 4 s out, it had been asked for 234 samples and had sent no heartbeat.
  It offered nothing, and drew 7,360 W in a dip. One that sent a heartbeat each minute was armed again.
- **Cause.** `ocpp.Charger.interpret` refuses the sample, and the next read asks for another, so no heartbeat comes due. Nothing sends `TriggerMessage` for `Heartbeat`. By reading, a step of the box's clock does the same.
- **Fix.** A sample whose date is out makes the driver ask for a `Heartbeat`, at most every 10 s.
- **Test.** `ocpp.TestAChargerWhoseClockIsOutIsAskedForAHeartbeat`, which failed before. In the first case the car is armed again, and paused in the dip.
- **Cost.** One more request, while the charger offers nothing anyway.
- **Attacked.** A tester read the fix and played its script again, and found nothing.
