# B1751: `device confirm` says nothing of moves that wait for a forgotten region

Fixed: it names each such region, and says what to do. Until the roster is confirmed, and while moves wait, a statement of the forgotten time has no pay factor, and says why.

- **Found by** a tester who played an aggregator on five real nodes.
- **Symptom.** The copy of the audit log had 25 moves to a region that was added after the backup. The command printed only "confirmed the roster, and revoked 0 devices again", and `prearm status` had no word of them.
  The next revision had those homes in their old region. Closing it would have been refused, which was the first sign. The guide to growth still said to repeat such moves by hand, and to give a shard's number that no device's id had.
- **Cause.** The command spoke only of moves that were under way. One that waits for its region has no route yet.
- **Fix.** It compares the copy's moves with the cluster's regions. The guide is rewritten.
- **The statement.** It still gave a pay factor meanwhile: 0.00, for a true 1.00. Only closing knew that homes were moving. A revision now keeps that same fact (`Revision.Moving`), and it is in the digest, so the arrival makes a new revision even if no figure changes.
  Its records and totals are still by the old regions, under the statement's `homes_moving`. Its files say `roster_pending`, and `pay` counts all of its energy as `region_unknown`. Any move between regions counts, since one by hand may repeat a forgotten one.
- **Before `device confirm`.** The cluster knows of no move until it is given a copy, and a revision had a pay factor. It now keeps that fact too (`Revision.Unconfirmed`), says `roster_unconfirmed`, and can never be closed.
- **Tests.** `cli.TestConfirmingTheRosterNamesARegionThatMovesWaitFor`, `apiserver.TestAStatementHasNoPayFactorWhileAForgottenMoveWaits` and `apiserver.TestAStatementHasNoPayFactorUntilTheRosterIsConfirmed`.
