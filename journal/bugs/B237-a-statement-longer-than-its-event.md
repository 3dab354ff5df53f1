# Under wrong clocks, a statement was longer than its event

- **Status.** Open. No fix has been tried: there was no time.
- **Found by** the audit at 5a52152, in virtual time.
- **Symptom.** `TestClockSchedules/135` and `TestRebootSchedules/135` broke `settlement`: "the statement from 30.301 s to 32.425 s is longer than its event, of 30.296 s to 32.204 s".
- **Cause.** Not traced. It may be the system or the checker.
- **Test.** It has no test that is expected to fail yet.
- **To try.** `scripts/replay "TestClockSchedules/135" 1-30` looks for an order that fails every time.
