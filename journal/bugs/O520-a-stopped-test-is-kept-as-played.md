# O520: a test that was stopped is filed as played

Fixed. An agent of 0.2.0 still names only its first plan, so its shard no longer tells it of a test (`shard.TestAnAgentOfTheLastReleaseIsCountedAndPlaysNoTest`). `prearm status` counts such homes, and `prequalify` stops if they are over 2% of the region's.
They are known by their program's name. A new flag would also have shut out sound firmware that follows the released protocol.

- **Found by** a tester of homes and their connectors.
- **Symptom.** After `prequalify stop`, the running command slept on, wrote the grid operator's file with 0 MW for 11 minutes, and ordered the next test. A rerun skipped it. The same followed a real 49.895 Hz at the home, which the meter read as 49.905.
- **Cause.** The player took a test for played if the meter saw no event and 90% of the leased homes had any report of it. It never asked where the reports ended, or whose they were.
- **Fix.** The log says whether the test was stopped, and for each home its share, where its reports end, and whether it read a real dip. The player lists the shares beforehand, and weighs the homes by them. It files a test only if those that did not follow the signal to its last activation hold at most 2% of the region's share, and the report states what they hold. Power has no part in this, so a fleet that answers badly is filed, and fails. The command ends within 10 s of a stop. A test that an earlier release filed is played again.
- **Also.** `PUT` and `DELETE /v1/test` ignored `Prearm-Change`, so an order that was sent again revived a stopped test. Both take effect once.
- **Not chosen.** Reports alone miss a stop in a signal's last rest, of which homes report nothing. Demanding every home would let one unplugged home of thousands void a test.
- **Cost.** The log reads a region's real reports too, and has some 70 bytes more for each home.
- **What that left, and is now fixed too.** A report named only its first plan. So a home that was granted a share over `--most-kw` in mid-activation counted as having played badly. The report of a test now names such a plan: `device.TestAReportOfATestNamesAPlanThatWasTooLargeForIt`. A line in each report for each response would have said the same, for more bytes in every storm.
- **Tests.** `virtual.TestATestThatWasNotPlayedThroughDoesNotCount`, `virtual.TestATestThatWasPlayedThroughHasWhatItsHomesGave`, `apiserver.TestATestsOrderOrStopThatIsSentAgainUndoesNoLaterOne`.
- **Attacked.** On real nodes, a test was still filed after the region had been stood down: [O910](O910-a-stood-down-test-is-filed.md).
