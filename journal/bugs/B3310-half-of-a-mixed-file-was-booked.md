# B3310: half of a file of results was booked

- **Status.** Mended
- **Found by** a tester of the books.
- **Symptom.** The command was killed as it booked a week of FCR-D and FCR-N. All 672 blocks were booked, and none of the 2,688 sales of FCR-N. Its help says "all of them, or none".
- **Cause.** The command line judged the file by itself, and then sent two requests.
- **Fix.** A booking for dips may carry `continuous` results. The cluster judges both, proposes both, and records both in one entry.
- **Tests.** `apiserver.TestResultsOfBothKindsAreBookedTogetherOrNotAtAll` and `fleet.TestAnAmendmentRecordsItsContinuousResultsOrNothing`.
- **Cost.** Both kinds must fit in one request. Until a cluster's upgrade is committed, the file is still two requests ([B5400](B5400-a-mixed-file-was-refused-before-the-commit.md)).
