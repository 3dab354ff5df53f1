# One sample with no energy had a full car taken for an empty one

- **Status.** Mended.
- **Found by** a tester of the second fix of H58, which caused it.
- **Symptom.** A charger left the energy out of every fifth sample. Its car had what it needed, but the real agent did not offer it. The control was offered.
- **Cause.** Such a sample said that the car had taken nothing. The agent took that for a new session, and counted from zero again.
- **Fix.** The driver keeps the session's last value.
- **Tests.** `ocpp.TestASampleWithNoEnergyDoesNotEmptyTheCar` fails without it.
- **Run again.** The real agent offers that car. It still does not offer one whose meter jumped, or the next car.
- **Cost.** None.
- **Attacked.** The first case was run again with real agents, with the same result. Reading the change showed nothing more.
