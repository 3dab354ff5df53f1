# R4012: resent tallies use up a home's quota

- **Status.** Open
- **Found by** a tester who followed open leads, on real nodes of 0.3.0, twice.
- **Symptom.** Drop a home's replies while it sends the same eight tallies 45 times, and then mend its line. Its next tallies are refused for about 40 minutes, so its newest records are late. Nothing is lost.
- **Cause.** `quarters.Book.Take` charges for each copy, and stores it.
- **Proposed fix.** Skip copies, as for reports.
- **Test.** Marked as expected to fail: `quarters.TestTalliesWhoseRepliesAreLostUseNoQuota`.
