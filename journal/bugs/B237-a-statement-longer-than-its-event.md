# Under wrong clocks, a statement was longer than its event

- **Status.** Fixed by 3ea0adb8, which drops no sample that a score or an event needs. The rest of this page is from before that.
- **Found by** the audit at 5a52152, in virtual time.
- **Symptom.** `TestClockSchedules/135` and `TestRebootSchedules/135` broke `settlement`: "the statement from 30.301 s to 32.425 s is longer than its event, of 30.296 s to 32.204 s".
- **Cause.** Not traced. It may be the system or the checker.
- **Test.** It had no marked test.
- **To try.** `scripts/replay "TestClockSchedules/135" 1-30` looks for an order that fails every time.
