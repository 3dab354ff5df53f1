# Availability falls when devices are disowned

- **Status.** Fixed by [the record of availability](../availability-record.md), with a changed promise. The figures still fall, as they must, but in a numbered revision with the cause `disowning`, and both earlier figures stay in the answer. The rest of this page is from before the record.
- **Found by** a tester of the fix of [O123](O123-availability-counted-disowned-devices.md), which had reworded the promise. The wording is as it was again.
- **Symptom.** Availability is promised to be a lower bound, and never below an earlier answer. After a disowning it is below.
- **Cause.** Until then a thief's devices cannot be told from true ones, so the earlier answer was above the truth: 14.7 MW s, against at most 10. No later answer can be both at least 14.7 and at most 10.
- **What else was weighed.** `armed_mean_w` could stay, with a second figure that says what to take off. It would then never fall, but would be known to be no lower bound, and an invoice made from it would overcharge, which is O123.
  So the lower bound is kept. `armed_mean_w` and `disowned_mean_w` together are the earlier mean. The earlier `armed_lowest_w` cannot be had again.
- **Test.** `shard.TestAvailabilityDoesNotFallWhenADeviceIsDisowned` was expected to fail. It now reads through the record, and passes.
