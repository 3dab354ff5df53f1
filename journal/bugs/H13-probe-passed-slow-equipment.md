# The probe passed equipment that was too slow

- **Status.** Mended.
- **Found by** the authors of the probe, in work that was shelved.
- **Symptom.** In earlier runs with slower simulated homes, some that had passed the probe took 1.04 s on a step, and 1.34 s on a line. Those homes are not in the simulator.
- **Cause.** The probe gave the whole second to three readings and one command. A sensor that reads a few millihertz high sees a slow crossing late. And a battery on a line gets a stream of commands, of which one may wait for the last.
- **Fix.** The probe leaves 0.2 s for the first, and counts a battery's rise twice for the second.
- **Tests.** `agent.TestAProbe` refuses a battery that takes 0.4 s, which passed before.
- **Run again.** Not done, for want of those homes. The field test's equipment still passes its probes.
- **Cost.** More equipment is refused: a battery must rise in about 0.3 s, and a load in about 0.6 s. `probe.json` gains `switched`; a load that was probed without it should be probed again.
- **Attacked.** A tester of this fix only read it, and saw real agents pass the probe on an emulated inverter. The row of `TestAProbe` that was replaced is now stricter. Nothing was found.
