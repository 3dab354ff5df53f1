# B402 = O403: a home that is disowned after a move keeps its capacity pay

Open. No time yet.

- **Found by** a tester of the books, and one of the operator's tools.
- **Symptom.** 30 homes were moved and then disowned. All stayed in `homes.csv`, and availability was not corrected. Homes that had not moved got nothing.
- **Cause,** as read. `Server.revoke` orders only the home's present shard. Its earlier ones never get a `DisownedIndex`, which `Holders` and `availability.disown` go by.
- **Test.** `apiserver.TestAHomeThatIsDisownedAfterAMoveIsNotPaidInItsOldRegion` is expected to fail.
