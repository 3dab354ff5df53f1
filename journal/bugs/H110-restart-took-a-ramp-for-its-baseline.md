# A restart in a dip took a ramp for its baseline

- **Status.** Mended.
- **Found by** a tester of the clients and connectors.
- **Symptom.** A battery whose own controller takes over at 2.2 kW/s had its agent stopped and started in a dip. It exported 4,191 W for the rest of the dip, on a fallback that owed 165 W, and reported 165 W.
- **Cause.** A new agent waited only for the probe's time to *rise* (see [H7](H7-restart-takes-a-response-as-baseline.md)), and the way back may take seconds. After a clean stop nothing said that a command had just ended. After a kill the wait was a fixed 2.5 s.
- **Fix.** Each hand-back, and the probe, touches the file `handed-back`. After any command that was not this agent's, the equipment is left alone for 2.5 s, and until its draw has stayed within 2% of the rating for 1.5 s, but for at most 10 s.
- **Tests.** `agent.TestARestartInADipTakesNoBaselineFromARamp` fails without it. It tries stops, kills and two restarts in a row, with pauses of up to 15 s. `TestADrawThatNeverRestsIsOfferedAfterARestart` is a guard.
- **Run again.** The real agent exports 165 W. It was still settled 21% short: see [H116](H116-stop-lost-the-way-back.md).
- **Cost.** After a restart that closely follows a hand-back or a probe, the offer and the fallback come 2.5 to 10 s after that. After another's command they can take 10 s too. If the file cannot be written, only the old wait applies.
- **Attacked.** By reading. On real processes, nine agents were only started again after a dip in which they had been stopped or killed, and all reported. How long the offer waits was not measured.
