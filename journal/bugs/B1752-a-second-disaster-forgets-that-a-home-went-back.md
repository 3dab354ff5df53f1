# B1752: a second disaster forgets that moved homes had gone back

Fixed where the regions sold different products, which is where pay depends on it. Open between regions of one product.

- **Found by** a tester who played an aggregator on five real nodes, just after [B1750](B1750-a-replayed-move-reaches-into-remembered-time.md).
- **Symptom.** 30 homes were moved from a region of `static` to one of `droop`. An accepted loss forgot that, and they served their first region again for two dips, until the replay had moved them. A backup from before all this was then restored, and both copies of the audit log were confirmed.
  The later dip had had errors of 2.1% and 1.7%, and full pay. It now had 44.8% and 23.3%, so both regions had a pay factor of 0, with no caveat.
- **Cause.** The audit log records arrivals. It does not record that a recovery puts homes back, so the second replay had them in the new region from their first arrival on.
- **Fix.** A report's curve already decides a move that has no date. It now also overrules a replayed one, if it fits only an earlier region (`Revision.undoReplays`). The same cluster then gave each region its first energy, to the joule, and its first pay factor.
- **What is left.** Between regions of one product the curve says nothing, and nor does a report with no share, or one of an event whose sale changed. Such a record is under the new region, with no caveat.
  Regions of one product are scored together, so there only each region's `delivered_j` is wrong. An event whose sale changed can still lose its pay.
  The whole fix is for `device confirm` to give the cluster the time of each recovery in a copy. A first date would then hold only until the next of those, and records after it would say `region_unknown` until the home had arrived again.
- **Test.** `settlement.TestAReportSaysIfAHomeWasBackBeforeItsReplayedMove`.
