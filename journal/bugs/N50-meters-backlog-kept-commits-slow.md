# A meter's repeated backlog kept the fleet group's commits slow

- **Status.** Mended in part: see [what is still open](#still-open).
- **Found by.** `virtual.TestTheContractCanBeChangedOnSlowDisks/2s`, which failed in 5 runs of 60: no try to read the audit log was answered in time.
- **Symptom.** With 2 s for each sync, the fleet group's commits grew from 2 s to between 16 and 24 s, and stayed there.
- **Cause.** The simulator's meter gives up on a post after 2 s, and sends it again with the new samples and trips. The leader put every copy in the log, though nobody waited for it.
  The copies grew, and several shared each commit, until that filled a segment of the log, which costs three more syncs. A read commits an empty entry, and so queued behind them.
  Segments have 64 kB in virtual time, and 8 MB on a real node. Our own meter also waits longer. So this was not shown on real processes.
- **Fix.** The leader commits one post of over 100 samples and trips at a time. Others wait, and are dropped if their senders give up (`fleetserver.commitForwarded`). A meter that is keeping up never waits.
- **Test.** `virtual.TestAMetersRepeatedBacklogDoesNotFillTheLog`: 31 copies of 31 went in the log without the fix, and 3 with it.
- **Run again.** The first case, unchanged, passed 120 runs of 120.
- **Cost.** Two imports or backlogs at once take turns. On slow disks, a flood of long posts from one meter's token can delay another's backlog.
- **What is left.** Each copy that is committed still has the whole backlog, so a commit in that test can take 10 s.
- **Attacked,** by reading only. No harm was seen. A replacement of the trace does not take turns, so each copy of one that is sent again is still committed.
- **Attacked,** on five real nodes with fast disks. Five clients kept sending a post of 300 samples, and gave up after 50 ms. The fleet group's leader was paused twice and killed once, and three other nodes were paused.
  After each fault, every node took a new long post at once. Slow disks were not tried.
- **The rest is marked** by `virtual.TestAResentBacklogIsCommittedWholeOnlyOnce`. It shows the copies, and not the delay.

## Still open

Changes wait while a meter resends a backlog. Copies could be dropped before they are proposed. `virtual.TestAResentBacklogIsCommittedWholeOnlyOnce` shows it, and is marked as expected to fail.
