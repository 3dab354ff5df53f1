# N60: checking signatures could collapse a starved leader

- **Status.** Fixed, for devices that send [tags](../proof-of-reports.md). A starved cluster still saves late the reports that are only signed.
- **Found by** a tester of the core, on real processes. The signatures of [S13](S13-what-a-stolen-node-leaves.md) brought it in.
- **Symptom.** 48,000 homes stormed five nodes that each got under a tenth of a core for 100 s. In three runs 3,661 to 12,913 leases lapsed, and the reserve fell to 85%. Promise 8 says that a storm never collapses the cluster.
- **Cause.** The leader checked every signature of every gateway's batch before it committed any. Each batch outlasted its gateway's 10 s, and all its work was thrown away, with the plain renewals that it carried.
- **Fix.** A batch is checked for 4 s at most. The requests that are left are served without their reports, so their plans are renewed. Their homes keep the reports, and send them again at the next check-in.
- **What failed.** Checking one batch at a time was no better: each then waited out its 10 s.
- **Test.** `shardserver.TestAStarvedLeaderServesABatchWithTheReportsThatItHadTimeToCheck`, which fails without it.
- **Run again,** once, on a machine that was as busy. The reserve stayed at 101.6%, 131 leases lapsed, and every report was saved. The median report still took 93 s, against 29 s before reports were signed.
- **Cost.** None unless a batch takes over 4 s to check. Then some reports are saved a check-in later.
- **Attacked.** The first case was run once more on real processes, on a busy machine. Every promise of `prearm sim check` was kept, and 101.4% was deliverable at the least. But 317 leases lapsed, and the median report took 94 s, so most were saved only after the starving had ended.
  53 homes were still waiting when the run ended, 21 s after it. By reading, a report that is not checked is never called saved.
- **The rest of the fix.** A report with tags needs no public-key arithmetic, so no limit of time applies to its check. `shardserver.TestAStarvedLeaderLeavesNoReportForALaterCheckIn` was expected to fail, and passes with homes that send them.
  At 0be64fe5, 48,000 homes stormed five real nodes that were paused for nine tenths of 100 s, which may not be how the first runs starved them. In that one run no lease lapsed, the reserve stayed at 101.3%, and the median report was saved in 1.3 s.
- **What is left.** A report with no tags has its signature checked by two nodes, for 2.5 s an entry at most. A home whose report is left over is asked back in 2 to 4 s, and not at its next usual check-in.
- **The rest is marked** by `shardserver.TestAStarvedLeaderLeavesNoSignedReportForALaterCheckIn`, for the late reports.
