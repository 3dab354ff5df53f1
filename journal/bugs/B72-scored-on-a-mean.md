# After a restore a dip was scored on its homes' mean power, and nothing said so

- **Status.** Mended, with [a second file](../placing-index.md#receipts), for up to 12,288 points in all. Beyond that, or in a program that keeps no such file, the statement says what is estimated.
- **Found by** a tester of the operator's tools.
- **Symptom.** Under droop, a dip of 20 s came after the backup. After the restore its peak was 0.267 MW for 0.355, its worst error 21.6% for 5.6%, and it could be closed.
- **Cause.** A home kept only the mean of any receipt with over 64 points, and of every receipt once it had 42, since it reckoned each at its largest possible size. Such a report looked like any other.
- **Fix.** A home reckons its receipts at their real size, and the newest keep their points while those fit the same page of flash. A report that has only its mean says so, whether the home or a reader with parts missing made it so.
  The statement sums those homes' shares as `estimated_w`. If that is over 2% of its peak, it is closed only with `--accept-gap`, and the audit log has the reason.
- **Tests.** `device.TestTheNewestReceiptKeepsItsShapeHoweverManyCameBefore` and `apiserver.TestAStatementSaysHowMuchOfItsPowerIsEstimated` fail without the fix.
- **Run again.** On real processes the peak and the score are the same after the restore as before: for the dip of 20 s, for one of 120 s, and for the 20 s after 42 earlier dips.
  With 120 s after 42 earlier dips the points do not fit: 0.206 MW is estimated, and closing is refused.
- **Cost.** A new flag in reports, `is_mean`, and a new field in statements. A long receipt is sent again in parts. The shape of an older or very long response still does not come back, so its score stays an estimate.
  A home that lies can set the flag, and adds at most its rating to `estimated_w`.
- **Attacked.** On real processes, the dip of 20 s had the same peak and series after a restore. Under a static contract, two dips that an accepted loss had forgotten were settled to their old totals, and closed. Reading found nothing more.
- **The older receipts** have the test `device.TestAnOlderReceiptKeepsItsShape`.
- **Tried.** Room for every receipt's points. That test's 39 receipts of 256 points then kept their shapes, but the state grew from 2,743 bytes to 41,313, or from one page of flash to eleven.
  It is written at every renewal, which already comes to 71 MB a day, and `TestReceiptsFitOnePageOfFlashAndKeepTheirEnergy` failed. It was undone.
- **Not built at first.** A second file for the receipts, written only when they change. That should work. But a theft and its resent reports must reach the disk in one write, and every program that embeds the device would have to keep the file.
