# B5400: a file with rows for dips and for FCR-N was refused until the upgrade was committed

- **Status.** Mended
- **Found by** a tester of the books, on real nodes. It was never released.
- **Symptom.** The new command line booked such a file in a cluster of format 4, and got `body.continuous: unexpected property`. The release's own had booked it.
- **Cause.** The fix of [B3310](B3310-half-of-a-mixed-file-was-booked.md) sends both kinds in one request, which format 4's rules do not take.
- **Fix.** For such a cluster the command line does as the release did: it judges the whole file, and then sends two requests.
- **Test.** `cli.TestAFileOfBothKindsIsBookedBeforeAnUpgradeIsCommitted`.
- **Cost.** Until the commit, a fault between the two still books half. `bookapart.go` must stay for as long as format 4's bridge does.
