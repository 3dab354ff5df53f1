# The departure limit held only on the first night

- **Status.** Mended.
- **Found by** the review of 4872d94.
- **Symptom.** With a charger whose samples have no `transactionId`, a car that had taken nothing was offered and paused.
- **Cause.** The driver began a new count of energy only when the id in the samples changed, so the last night's charge counted for this one.
- **Fix.** A `StartTransaction` on our connector begins a new count too.
- **Tests.** `ocpp.TestWhatACarHasTakenIsCountedFromEachSession`, which failed before.
- **Run again.** The review's second night, with a whole agent, offers nothing.
- **Cost.** None.
- **Attacked.** A tester of this fix ran the review's case again, as a test, and read the change, for a stale sample, a repeated start and a meter that restarts at zero: each counts too little, which is the safe side. Nothing was found.
