# A statement could be closed though it paid devices that had been disowned

- **Status.** Mended.
- **Found by** a tester of the fix of [S20](S20-disowned-devices-invoiced.md), from another's lead.
- **Symptom.** On real processes an event was settled, 20 of its devices were disowned, and that revision was then closed, with their energy: a tenth of the whole.
- **Cause.** Closing asked whether exclusions had changed since the revision, but only the shards know who is disowned.
- **Fix.** Closing reads the roster of each shard that the revision pays. It is refused, and says to settle again, if a device that it pays has been disowned since.
- **Test.** `apiserver.TestARevisionThatPaysADeviceWhichHasSinceBeenDisownedCannotBeClosed`, which fails without it.
- **Run again.** On real processes the answer is 409. The next revision leaves the 20 out, and is closed.
- **Cost.** Closing needs those shards to answer, as it already did once any other statement was closed. A device that is disowned while the statement is being closed counts as disowned afterwards: reopen it, as the guide says.
- **Attacked.** Only by reading the change, briefly. Nothing was found.
