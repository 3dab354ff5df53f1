# O167: `device revoke NAME` could revoke another home

- **Status.** Mended.
- **Found by** a tester of the operator's tools, on real processes.
- **Symptom.** A false device was enrolled with a true home's id as its name. To revoke it by that name revoked the true home, for good.
- **Cause.** Commands take a name or an id, and try the id first.
- **Fix.** A name is refused at enrolment if it could be an id in this cluster. To look both up would have made a command by id need every region.
- **Test.** `apiserver.TestNoDeviceIsNamedAsAnothersID`. It makes the tester's enrolment; the script was not run again.
  A second reader took the check out, and it failed: the false device was enrolled, so the test's next enrolment found its key taken.
- **Cost.** A name of 16 hex digits needs a prefix if its first four are a shard's number.
- **Attacked.** On real nodes: a home's id was refused as a name, also in capitals. With `0x`, without its zeros or with no shard's number it was taken, and `device revoke` by that name revoked only that device.
