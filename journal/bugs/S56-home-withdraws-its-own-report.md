# S56: a home could erase its saved report

- **Status.** Mended. Found by a tester of the fix of [S52](S52-redated-report-paid-twice.md), by reading. Its test's home and operator were also played once against five real nodes: that failed before the fix, and passed after. Any thief's time, and the news of a theft, were put into the home by the test.
- **Symptom.** A home sent a part with no points, under the date and figures of a report that was saved. Its credit went from 5,000 J to nothing in the next revision.
- **Cause.** The shard stored it as any part, and readers took it for a withdrawal.
- **Fix.** Such a part is acknowledged, but not stored, since it adds nothing.
- **Test.** `apiserver.TestAHomeCannotWithdrawItsOwnReport`, which failed before.
- **Cost.** None.
- **What is left.** A lying home can still send its report with another date, which withdraws the first. A home is [believed](../../docs/security.md#limits), and the archive keeps both.
- **Attacked,** by another, by reading only. No harm was seen. The check comes after the part is cut to its report's length, so a part that is cut to nothing is no withdrawal either.
