# A dead agent's charger was held for over 10 s

- **Status.** Mended.
- **Found by** a tester of the clients and connectors.
- **Symptom.** After SIGKILL a charger was handed back in 10.4 s, and one whose clock was 2.7 s slow in 13.1 s.
- **Cause.** The profile's end was rounded to a second, and was by the agent's clock, though the charger reads it by its own.
- **Fix.** The end is dated by the charger's clock, as its samples show it, and to the millisecond. Every error in that makes it earlier.
- **Test.** `ocpp.TestAProfileEndsOnTimeThoughTheChargersClockIsOut`, which failed before.
- **Run again.** Both of the tester's chargers are handed back in 10.0 s.
- **Cost.** Times in OCPP messages have milliseconds, as its schemas allow. A charger that drops them ends a profile up to a second early, and the probe may refuse it.
- **Attacked.** A tester of this fix ran the first case again (9.9 s and 10.0 s), and probed 20 scripted chargers with the real agent. Those with whole seconds in their samples passed, also if they dropped a profile's milliseconds.
  One more cost: a charger with a true clock, whose samples are dated 1.5 s ago, looks slow. Its trial profile ends early, and the probe now refuses it (5 of 5), saying that no revert timer is shown.
