# After an accepted loss, a report could be paid in two closed statements

- **Status.** Mended.
- **Found by** a tester of the fix of B27, on real processes.
- **Symptom.** A shard lost the 200 reports under a closed statement, and their homes sent them again 45 s later. A `clock link` then put them in another event, whose statement was closed with the same energy. With nothing lost, or if a report came back within the old cut, closing was refused.
- **Cause.** Closing compares a revision with what each closed one reads up to its cut. The reports were now beyond that.
- **Fix.** If a closed revision of an earlier epoch can no longer be replayed, it is taken to hold every report in the log that its own clocks place in its event.
- **Test.** `settler.TestAReportThatWasSentAgainAfterALossIsNotPaidTwice`, which failed before.
- **Run again.** Twice on six real nodes: closing is refused.
- **Cost.** A report that the lost revision never had can be refused too, until that event is reopened.
- **Not tried.** The nodes' clocks being set after the loss, so that the reports come back with other dates than the lost revision knew.
- **Attacked,** only by reading and by its test. Nothing was found.
