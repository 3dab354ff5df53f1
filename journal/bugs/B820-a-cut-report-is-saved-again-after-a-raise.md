# B820: a report that was cut to its rating is saved again after a raise

Fixed.

- **Found by** the developer, in the test of [B746](B746-resent-reports-are-cut-to-a-forgotten-rating.md). It was not played on real processes.
- **Symptom.** A report over its device's rating was sent again after each of two raises, as after a lost reply or a restore. It was settled as three activations.
- **Cause.** A shard knows a copy by its energy once it is cut, and each rating cut it differently.
- **Fix.** `Shard.savedUnder` tries each rating that the device has had in this shard.
- **Test.** `apiserver.TestAReportThatWasCutBeforeARaiseIsNotSavedAgain`.
- **Cost.** An unknown report with an old number scans the shard's raises. A raise in a shard that the device has since left is not tried.
