# A battery whose registers showed commands late gave up its response

- **Status.** Mended.
- **Found by** a tester of the clients and connectors.
- **Symptom.** Under droop, with 8 mHz of noise, frequency rested near 49.8 Hz and then fell. Five of seven inverters that show a write after 0.2 s gave nothing at the bottom, and some were left under our last command.
- **Cause.** A hand-back and a new command came within that lag. The old setpoint was taken to show the new command, and our own release then looked like the owner's cancel. A setpoint from two hand-backs ago looked like another's.
- **Fix.** A hold that begins within 1.5 s of a release knows the setpoints before that as ours, and until then none of those shows that the new command is in force.
- **Test.** `sunspec.TestAnInverterThatShowsWritesLateIsTakenOverOnlyByItsOwner` fails without it.
- **Run again.** With the tester's script, at 8 and at 9 mHz, all 22 batteries gave their 5 kW, and were settled within 0.3%.
- **Cost.** In those 1.5 s, until the inverter has shown a new value, its owner's cancel reads just as our own release, and the next command can undo it.
- **Attacked.** With real agents, the first case passed again at 9 mHz, and a late inverter obeyed an opt-out. One that also clipped did not: see [H160](H160-late-clip-read-as-anothers.md).
