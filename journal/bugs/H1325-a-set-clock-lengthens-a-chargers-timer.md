# H1325: after a charger's clock is set back, a dead agent holds the car for 11 s

Fixed.

- **Found by** a tester of the clients and connectors, on real processes with mock equipment, at 1a9a2174. It breaks line 79.
- **Symptom.** A charger's clock gained 2.5 s, and a heartbeat set it right. The agent was killed in a later dip, and the car was held for 10.94 s. With no gain it was 9.99 s.
- **Cause.** In `ocpp.Charger.interpret`, `ahead` falls only to 1 s over what a sample shows, and stays there until the agent restarts.
- **Fix.** The driver keeps an earlier sample's bound on the clock only while samples are dated to the whole second, and none contradicts it.
- **Test.** `ocpp.TestAProfileEndsOnTimeAfterTheChargersClockIsSetBack`, which failed before. In the first case the car is now held for 9.98 s.
- **Cost.** After a sample that came late, a profile can end up to 1 s sooner than it did. It is renewed long before that.
- **Attacked.** A tester read the fix and played its script again, and found nothing.
