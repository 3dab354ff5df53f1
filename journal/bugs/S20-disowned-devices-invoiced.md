# A thief's own devices were still invoiced

- **Status.** Mended.
- **Found by** a tester of the operator's tools, on real processes.
- **Symptom.** A stolen token enrolled 300 devices, which reported a dip. After the guide's steps, half of the closed statement's energy was theirs.
- **Cause.** Disowning only freed a device's share. Settlement took it for one that was revoked after the event.
- **Fix.** The shard notes the entry that disowned it. Every revision that is cut after that entry has it as `excluded`, and earlier ones stay the same bytes. The guide says to settle again.
- **Test.** `apiserver.TestADisownedDeviceIsLeftOutOfLaterRevisions`, which failed before.
  The drills in virtual time had demanded that nobody be left out, which passed this bug. They now demand that exactly the thief's devices are.
- **Run again.** The tester's script passes: the 300 records have no energy.
- **Cost.** A member gains a field in snapshots and extracts.
- **Attacked.** The first case was run again on real processes: the 300 disowned devices have 0 J. By reading, a stolen token cannot disown true homes, since revoking takes the authority, and a device that is already revoked can still be disowned.
