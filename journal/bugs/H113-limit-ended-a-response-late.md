# An owner's limit ended a response late

- **Status.** Mended.
- **Found by** a tester of the clients and connectors.
- **Symptom.** A relay that answers in 80 ms, and passes the probe, was closed up to 1.33 s after the tank had reached `min_celsius`.
- **Cause.** Held equipment was read a second after the last read had ended. That left no time for the read and the hand-back.
- **Fix.** The pause is 0.2 s in a response.
- **Tests.** `agent.TestAnOwnersLimitEndsAResponseWithinASecondOnASlowLink` fails without it.
- **Run again.** The twelve real agents' relays were closed within 0.4 s, and within 0.55 s in a second run.
- **Cost.** Up to five times as many reads in a response.
- **Attacked.** By reading only. Nothing was found.
