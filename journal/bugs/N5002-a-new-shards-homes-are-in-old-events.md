# N5002: a new shard's homes are listed in events from before it was made

- **Status.** Open
- **Found by** a tester of the core, in a run of splits under faults, and then on five real nodes in 2 runs of 2.
- **Symptom.** An event of 20 homes gets a new revision with 30 rows. Ten are `membership_unknown`, though they were enrolled well after it. That stays so once the meter is back.
  In the run under faults, two such homes had a counted record, `unplaced`, in an event from before their enrolment.
- **Promise.** 4: a statement has no record of a device that was not enrolled, and says `membership_unknown` only if nobody can know.
- **Steps.**
  1. With `shard_size: 25` and a live meter, enrol 20 homes, play a dip, and settle it.
  2. Stop the meter. Reboot the nodes' machines in turn, so that each has a new boot id.
  3. Enrol ten homes, wait for the split, and enrol ten more. A new region does as well.
  4. Settle again. The last ten are listed, and the ten that joined the old shard are not.
  5. Reboot the nodes in turn again, start the meter, and settle. They are still listed. With `shard_size: 500` the first revision stands throughout.
- **Cause.** `timeline.Timeline.Map` bounds an era that no meter has read by the era before it. A new shard's first era has none, so its enrolments may be of any earlier time. The fleet group's log shows that the shard was made after the event, but the shard is never told.
- **Proposed fix.** Keep the fleet group's moment at which each shard joined its region, and give its date to the shard's first era as a floor. A shard that takes the place of a forgotten one must keep its doubt.
- **Test.** `apiserver.TestANewShardsHomesAreInNoEventFromBeforeItWasMade`.
