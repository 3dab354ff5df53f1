# On slow disks, homes were settled for two activations in an event that had one

- **Status.** Fixed by c7dbdfdb, which pays an activation once, in whatever order its forms were saved. The rest of this page is from before that.
- **Found by** the audit at 5a52152, in virtual time.
- **Symptom.** `TestSlowSchedules/123` broke `settlement` and `energy`. In the event at 4.7 s, at least five homes were "recorded with 2 activations, but reported 1", and one was settled for 7,666 J where it gave 6,728 J.
- **Cause.** Not traced. It may be the system or the checker.
- **Test.** It had no marked test.
- **To try.** `scripts/replay "TestSlowSchedules/123" 1-30` looks for an order that fails every time.
