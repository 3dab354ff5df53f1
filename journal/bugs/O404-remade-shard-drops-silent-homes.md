# O404: a remade shard's silent homes had no row

Fixed.

A tester of the operator's tools found that homes which were enrolled again with `--held`, and had no report, were in no statement since the backup.
Their shard had no gap, so settlement took them for newcomers. The fix and the test are [O400](O400-remade-shard-refuses-resent-reports.md)'s.

The guide also had the operator settle before enrolling the later homes. Those steps have changed places. The cluster cannot enforce the order, since it does not know whom it has forgotten.
