# K11, K3035: load can return faster than promised

- **Status.** Open
- **Found by** reviews of the promises. K3035 is from reading.
- **Symptom.** K11: load returns at over 2.5% of the contract a second under `droop`, when frequency recovers quickly; in a small fleet without `slow_restore`; and when the sustain time is within 30 s of the envelope's. K3035: optimisers' schedules that waited through a dip all resume within a second of its end.
- **Cause.** `droop` follows its line upwards with no limit, and the spread of 45 s is too short for the other two. Schedules are not spread at all.
- **Proposed fix.** Refuse the last two set-ups, and spread schedules as loads are. `droop` as it is sold cannot keep that rate.
- **Test.** Marked as expected to fail: `device.TestLoadComesBackNoFasterThanPromisedUnderDroop` (K11). None shows K3035 yet.
