# R4000, R4001: a full or hung disk undid the owner's word

- **Status.** Mended.
- **Found by** a tester who followed up others' leads.
- **Symptom.** On a full disk the owner raised the reserve to 90%, and cancelled a schedule. After a restart both old ones were back (R4000). On a hung disk the battery obeyed one schedule over MQTT, but not the next, nor a cancel (R4001).
- **Cause.** Both files were replaced by new ones, which needs a free block, and a failed write left the old choice. The link took its messages one after another, and `Desk.Take` waited for the write.
- **Fix.** `folder.keepChoice` writes both into room that was reserved at the start. If that fails it empties the file: a restart then has no schedule, or leaves the equipment alone until the limits are set again. A schedule that is too long for the disk leaves a cancel with its date.
  The desk writes on another goroutine, with one write running and one queued. A message waits at most 2 s for it, and later ones do not wait again.
- **Cost.** Four more blocks in a battery's folder. On a disk that takes over 2 s, an optimiser is told that its schedule may not last, though it is then written.
  A disk that takes no change at all still brings back what it has: nothing else outlasts a restart. The owner is told so when they make the change.
- **Tests.** `agent.TestAFullDiskBringsNoOldLimitsBack`, `agent.TestAFullDiskBringsNoOldScheduleBack` and `optimiser.TestADiskThatHangsHoldsUpNoLaterMessage`.
