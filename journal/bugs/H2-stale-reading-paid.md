# The last power reading counted until the next, however late

- **Status.** Mended.
- **Found by** the review of 4872d94.
- **Symptom.** An agent that was stopped for the rest of a dip was paid 122 kJ for 31. One whose driver hung went on responding.
- **Cause.** Only a read that *failed* ended a reading. A process that stands still, or a driver stuck in a dial, reports no failure.
- **Fix.** Before every event the agent checks the age of its last reading. Over 3 s, delivery ends as of the last time that the device ran, and the response is given up. So that a sound link never looks silent, a read goes before further commands once it is a second late, and a failed read is tried again at once.
- **Tests.** `agent.TestAStalledAgentReportsOnlyWhatWasDelivered` and `TestAResponseIsGivenUpWithin3SecondsThoughTheDriverHangs` failed before. `TestOneLostReadDoesNotEndAResponse` and `TestABusyLinkDoesNotEndADroopResponse` are guards.
- **Run again.** The review's real agent under SIGSTOP is paid no more than it gave, and its inverter that leaves the LAN is given up in time.
- **Cost.** What the equipment gives between a stall and the end of its revert timer, at most 10 s, is not paid. A hung driver's last reading still counts for up to 3 s.
- **Attacked.** A tester of this fix ran the review's four tests again, and its real agent under SIGSTOP, and read the change for a stall at each point of the loop. Nothing was found.
