# B1328: a killed agent's time is not stated as unmeasured

Fixed.

- **Found by** a tester of the clients and connectors, on real processes with mock equipment, at 1a9a2174. It breaks line 107.
- **Symptom.** An agent was killed in a dip, and its heater stayed off for 8 s more. The heater gave 35,670 J, and the record had 11,628 J, `cut_short` and an `unmeasured_ms` of 0.
  A stalled link gave 7,552 ms. The known issues say that such time is stated as unmeasured.
- **Cause.** The next start files `Device.Checkpoint` as it was written. Nothing adds the time for which the revert timer may have held the equipment.
- **Fix.** A checkpoint that is written in a response states as unmeasured the time until the next, and the revert timer's. Settlement allows a report that ended early up to a minute of that beyond its duration. Revisions from before the upgrade keep their bytes.
- **Tests.** A case of `agent.TestAnAgentThatEnds`, and `settlement.TestOnlyAReportThatWasCutShortHasUnmeasuredTimeAfterItsEnd`. The first case passes.
- **Cost.** A checkpoint cannot know how the agent will die, so a power cut states that time too. It is an upper bound, and is not paid.
- **Attacked** on real processes with mock equipment. The killed agent states 11,040 ms for an 8 s outage, and the stalled link 7,252 ms. Both tests fail without the fix.
