# O1032: two fleets' tests on one battery cancelled, and both were filed with their full power

Fixed.

- **Found by** a tester of the clients and connectors, on real processes, at 1b2866d4.
- **Symptom.** A battery was in an upward fleet and a downward one, and both were prequalified at once. Their first sines were filed with 152,506 and 153,023 J, though the battery moved 1,995 J in all. One test alone was filed with 153,406 J, for a true 153,251 J. A `played/ramp.json` that was written for the purpose let each command begin at that sine.
- **Cause.** `batterySide.confer` makes a test yield only to a real activation of the other side. `view` takes the other side's command off each reading, so each side reports what it asked for.
- **Fix.** The first test to begin has the battery, until its power is gone. The other side drops a test that begins meanwhile, before it commands anything, and so reports no power for it.
- **Test.** `agent.TestABatteryPlaysOneFleetsTestAtATime`.
- **Cost.** A test that is dropped is short of that battery. Play it again once the other fleet's is over.
- **Attacked** by reading only. Nothing was found.
