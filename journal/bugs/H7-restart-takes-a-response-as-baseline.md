# A restart in a dip took the old response as its baseline

- **Status.** Mended.
- **Found by** the review of 4872d94.
- **Symptom.** A battery exported 3,400 W on a fallback of 400 W.
- **Cause.** Power follows the end of a command late. A reading just after the old command had ended showed no command, and its power.
- **Fix.** After another's command was last seen, 2.5 s pass before the equipment is used. At a start the agent reads the equipment once, and waits for the probe's time to act before it takes a baseline.
- **Tests.** `agent.TestARestartInADipGivesOnlyTheFallback`, for restarts up to 10 s after a kill and 0.4 s after a clean stop. It failed before.
- **Run again.** The review's case gives the fallback.
- **Cost.** An agent starts up to 0.85 s later, and one read. After a foreign command the offer returns up to 2.5 s later.
- **What failed.** Waiting *before* the first read was not enough: the old timer can run out during the wait.
- **Attacked.** A tester of this fix ran the review's case again, as a test, and read the change. Nothing was found.
