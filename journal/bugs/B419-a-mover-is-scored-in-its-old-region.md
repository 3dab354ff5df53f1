# B419: a home that moves in an event is scored in its old region

Fixed.

- **Found by** a tester of the books.
- **Symptom.** `gb-static-ffr` kept an event open for 30 minutes. Homes moved, and a second dip came. Both regions were armed and delivered, and both got a pay factor of 0.
- **Cause.** All of a record's power went to the part of its region at the crossing.
- **Fix.** A home is stood down before it moves. So its power now counts, at each moment, for the region that it was in (`Movers.Post`). It still has one record, in its first region.
- **Test.** `apiserver.TestAHomeThatMovesInAnEventIsScoredWhereItResponded`, in which the region that it left, and that gave nothing, gets nothing. The tester's script and its control give 1 in all three regions.
- **Cost.** A shard sends one more series for each other region in which its homes responded.
- **Attacked.** On real nodes, once, 150 homes were told to move to a region with another product in the middle of a dip. None had moved a minute later, and both regions were paid in full.
