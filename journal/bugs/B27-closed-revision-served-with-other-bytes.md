# After an accepted loss, a closed revision was served with other bytes

- **Status.** Mended.
- **Found by** a tester of the operator's tools, in the fix of B21.
- **Symptom.** Three disks of a shard were lost under a closed statement. It could still be read and exported, but 183 to 231 of its 600 records differed from those that had been invoiced, by some milliseconds of crossing.
- **Cause.** The homes sent their reports again, dated anew, and those landed under indexes that the revision had used. A replay compared only the totals. Besides, an export gave up a revision for any difference, even with no loss to explain it, and told nobody.
- **Fix.** Each cut has a digest of the entry, number and saved date of every report in its records, and a replay that differs gives 410. An export gives up only a revision of an earlier epoch, and `retention export` names it. Any other difference fails the export, so nothing is deleted.
- **Tests.** `settler.TestARevisionIsNotReplayedFromReportsThatWereSentAgain` and `node.TestAnExportGoesPastARevisionWhoseReportsWereLost`, which failed before. The second now first expects a refusal, and then begins the epoch of a loss.
- **Run again.** The tester's script, twice, on six real nodes: the closed revision is refused as lost, a new one closes, and the export names the lost one. The script still calls that broken, since it takes a refusal for a change.
- **Cost.** Cuts gain a field. The invoiced bytes are lost with the disks, as the operator accepted.
- **Attacked.** On real processes: the first case, a log that is shorter than the cut, and a closed revision after two restores that lost none of it. The first two are refused as lost and named by the export, and the third has the same bytes. Two other readers still trusted a lost cut: [B51](B51-paid-twice-after-a-loss.md) and [B52](B52-paid-reports-listed-as-late.md).
