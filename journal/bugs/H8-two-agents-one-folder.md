# With two agents on one box, the first never started again

- **Status.** Mended.
- **Found by** the review of 4872d94.
- **Symptom.** After the next restart the first agent said that its equipment had changed since the probe.
- **Cause.** Both had the same `state` folder, so the second probe replaced the first one's findings. Keys and the opt-out were shared too.
- **Fix.** The probe refuses a folder that holds another device's state, while the installer is still there. The guide says what each agent needs of its own.
- **Tests.** `agent.TestAProbeRefusesAnotherDevicesFolder`, which failed before.
- **Run again.** The review's second probe, on an emulated inverter, is refused.
- **Cost.** A box that is enrolled again under a new name needs its old state file removed. The refusal names it.
- **Attacked.** A tester of this fix ran the review's case again, as a test, and read the change. Nothing was found.
