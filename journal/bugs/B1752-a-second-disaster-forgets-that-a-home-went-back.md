# B1752: a second disaster forgets that moved homes had gone back

Fixed where the home's plan shows its region. Otherwise the record says `region_unknown`, once the later copy of the audit log has been confirmed. [Some of it is still open](#still-open).

- **Found by** a tester who played an aggregator on five real nodes, just after [B1750](B1750-a-replayed-move-reaches-into-remembered-time.md).
- **Symptom.** 30 homes were moved from a region of `static` to one of `droop`. An accepted loss forgot that, and they served their first region again for two dips, until the replay had moved them. A backup from before all this was then restored, and both copies of the audit log were confirmed.
  The later dip had had errors of 2.1% and 1.7%, and full pay. It now had 44.8% and 23.3%, so both regions had a pay factor of 0, with no caveat.
- **Cause.** The audit log records arrivals. It does not record that a recovery puts homes back, so the second replay had them in the new region from their first arrival on.
- **Fix.** A report's curve already decides a move that has no date. It now also overrules a replayed one, if it fits only an earlier region (`Revision.undoReplays`). The same cluster then gave each region its first energy, to the joule, and its first pay factor.
- **The rest.** Between regions of one product the curve says nothing, and nor does a report with no share, or one of an event whose sale changed. Such a record was under the new region, with no caveat.
  `device confirm` now gives the cluster the time of each recovery in a copy, and when each move was replayed. From a recovery until the last earlier move had been made again, a replayed home's record says `region_unknown` (`annals/relapses.go`). If some move was never seen to be replayed, that doubt has no end.
- **Options,** judged on paper. Extra legs, back and forth, would give the exact region, but not if the backup is from between the recovery and the replay. A time for each home would have to be in the shards' rosters and extracts, or in every revision. One time for the fleet needs one field in a revision, and was chosen.
- **The cost.** One late home keeps all in doubt. So does a move that was repeated by hand, or that the first recovery had not forgotten. Without the later copy, nothing tells of the first recovery, and there is no caveat.
- **Tests.** `settlement.TestAReportSaysIfAHomeWasBackBeforeItsReplayedMove` and `apiserver.TestASecondRestoreDoubtsTheRegionOfAHomeThatTheFirstHadPutBack`, whose regions sell one product. None has a sale that changes in the event.

## Still open

After two disasters, and without the later copy of the audit log, a moved home's region can be wrong with no caveat. Every replayed move in forgotten time could be doubted. No test is marked for it yet.
