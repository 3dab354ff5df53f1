# O123: availability still counted a thief's devices once they were disowned

- **Status.** Mended.
- **Found by** a tester of the operator's tools, on real processes, at 46d38d0.
- **Symptom.** A stolen token enrolled 150 devices, which held plans for a minute. After the guide's steps, `availability` gave 14.7 MW s for that time, where the true homes had held at most 10.
- **Cause.** A shard summed its whole floor, and disowning corrected only statements ([S20](S20-disowned-devices-invoiced.md)).
- **Fix.** A shard remembers the largest share that each device has held. Disowning takes that off the mean and the lowest point, for the time from its enrolment to its revocation. `disowned_mean_w` says what the mean has lost, and the command says so too.
- **Test.** `shard.TestAvailabilityLeavesOutDisownedDevices` fails without it.
- **Run again.** The tester's script passes: 4.6 MW s, where the true homes had held at most 9.9.
- **Cost.** The bound is loose, as those figures show, and can be zero: the devices did not all hold their largest shares at once. To be exact, a shard would keep a sum for each device in each half hour.
  An answer can now be below an earlier one, after a disowning and only then, since the earlier one was no lower bound. `armed_mean_w` and `disowned_mean_w` together do not fall.
  A stolen node that disowns true homes takes their time off in the same way, and only that sum, or a restore, gives it back. A shard's snapshot has new fields for each device and half hour.
- **Attacked.** The tester's script passes again on real processes: 5.1 MW s, of at most 10.0. That an answer can fall is a break of the promise as it was made, so it is listed as open: [O151](O151-availability-falls-on-disowning.md).
