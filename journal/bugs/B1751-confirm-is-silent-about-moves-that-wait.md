# B1751: `device confirm` says nothing of moves that wait for a forgotten region

Fixed: it names each such region, and says what to do.

- **Found by** a tester who played an aggregator on five real nodes.
- **Symptom.** The copy of the audit log had 25 moves to a region that was added after the backup. The command printed only "confirmed the roster, and revoked 0 devices again", and `prearm status` had no word of them.
  The next revision had those homes in their old region. Closing it would have been refused, which was the first sign. The guide to growth still said to repeat such moves by hand, and to give a shard's number that no device's id had.
- **Cause.** The command spoke only of moves that were under way. One that waits for its region has no route yet.
- **Fix.** It compares the copy's moves with the cluster's regions. The guide is rewritten.
- **Test.** `cli.TestConfirmingTheRosterNamesARegionThatMovesWaitFor`.
