# B419: a home that moves in an event is scored in its old region

Open. No time yet.

- **Found by** a tester of the books.
- **Symptom.** `gb-static-ffr` kept an event open for 30 minutes. Homes moved, and a second dip came. Both regions were armed and delivered, and both got a pay factor of 0.
- **Cause,** as read. `ownerOf` and `Settler.merge` put all of a record's power in the part of its region at the crossing.
- **Test.** `apiserver.TestAHomeThatMovesInAnEventIsScoredWhereItResponded` is expected to fail.
