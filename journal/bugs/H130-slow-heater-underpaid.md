# A heater that was slow to come on was underpaid

- **Status.** Mended. The first form of the fix of [H121](H121-thermostat-opens-in-a-response.md) caused it.
- **Found by** a tester of that fix, by reading.
- **Symptom.** A heater that switches on more slowly than off lost the excess, up to 5 s, if it was handed back during a dip.
- **Cause.** Its pay ended once it had had as long to come on as it took to go off.
- **Fix.** That time is now a gap, as when equipment cannot be read. It counts as nothing, and is paid in full once the heater comes on. So only a heater that stays off for all 5 s is paid otherwise than before H121's fix.
  To time the way back in the probe would have missed a heater that has slowed since.
- **Test.** `device.TestAHeaterThatIsSlowToComeOnIsPaidUntilItDoes` fails if the gap is not paid.
- **Run again.** With real agents and nodes, three heaters came to take 3 s after their probes. One's agent was stopped, one opted out, and one opted out 2 s before the release. All were within 0.5%.
- **Cost.** If the release comes first, the report waits for the heater, up to 5 s. An agent that dies in the gap, or is stopping when the release comes, reports it as nothing, like any gap that no reading ends ([H55](H55-blip-not-paid.md)).
- **Attacked.** With real agents, heaters that opted out in a dip, and took 3 and 4.5 s to come on, were within 0.4%. Nothing was found.
