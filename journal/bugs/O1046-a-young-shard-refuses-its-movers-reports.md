# O1046: after a restore, a young shard refuses its movers' reports

Fixed. It came with the fix of [O701](O701-a-movers-resent-report-is-dropped.md).

- **Found by** a tester of that fix, on five real nodes, in two runs of two.
- **Symptom.** After a dip of four minutes, a region was added, and ten homes were moved to it. A backup was then restored, and nothing was lost. All ten became `over_time` suspects.
  They were on line, but were still `missing` 40 s after the next dip, and its statement closed with no question. With the region added before the long dip, none was a suspect or missing.
- **Cause.** O701's first fix sets `filing.activeUntil` to zero, as if the home had been enrolled when its new shard began. `fileReport` charges each resent copy against that shard's age, and later reports wait behind the first that does not fit.
  By reading, that lasts until the shard is as old as the home's last 42 activations were long. `renewAllowances` sets the same zero.
- **Fix and tests.** It is [H1004](H1004-a-movers-receipts-block-its-new-reports.md), found twice.
