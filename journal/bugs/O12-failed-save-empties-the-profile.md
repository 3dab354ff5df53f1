# A failed save emptied the profile

- **Status.** Mended.
- **Found by** the review of 4872d94.
- **Symptom.** With a full disk, `prearm token reset` left `profile.json` empty.
- **Cause.** The file was cut before it was written.
- **Fix.** A new file is written, synced and renamed over it.
- **Tests.** `client.TestASaveThatFailsLeavesTheOldProfile`, which failed before.
- **Run again.** With five real nodes and no room for files, the profile stays whole, and the next `token reset` gets back in.
- **Cost.** The profile's folder must be writable, and a saved profile is always readable only by its owner.
- **Attacked.** A tester of this fix ran the review's script again on real nodes, and saved through a symbolic link, which was kept. Nothing was found.
