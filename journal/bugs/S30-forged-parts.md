# S30: forged parts replaced the power of a true report

- **Status.** Mended. Found by a tester of the fix of [S5](S5-forged-numbers-hide-true-reports.md), by reading. It was shown by a test, and not on real processes.
- **Symptom.** A thief files parts under a number that a home has yet to use. The home's true report of a long dip is later saved whole, but is scored on the thief's points.
- **Cause.** Where two parts overlapped, a reader kept the first.
- **Fix.** Where they differ it keeps the later, and it joins to a report only the parts that were saved before it.
- **Test.** `shard.TestAReportIsJoinedToItsOwnPartsAndNoForgedOnes`, which failed before.
- **Cost.** None known. Homes now [sign their parts](S13-what-a-stolen-node-leaves.md).
- **Attacked.** Only by reading, which found nothing.
