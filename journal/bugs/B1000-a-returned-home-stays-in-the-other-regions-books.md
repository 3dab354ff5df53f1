# B1000: after a loss, a home that had left and come back stays in the other region's books

Fixed.

- **Found by** a tester of the cluster and the reserve, on nine real nodes at 1b2866d4.
- **Symptom.** Eight homes were moved from north to coast and back, in time that north's shard then lost. All were listed in north, and served its share. A later event booked four of them under coast in one run, and two in another.
  In the second, those two had also lost a lower rating that they were given in coast. With nothing forgotten, all was right.
- **Cause.** The repeated release finds that the home may hold a plan, so it stays `Leaving`, and `Shard.adopt` ignores the repeated adoption with its parcel. `Stay` then keeps it, with no move counted. Coast's stay has the most moves, so `settlement.ownerOf` picks coast for every later event.
  By reading, a suspension or a tag from coast is lost too.
- **Fix.** `Shard.takeBack` takes a parcel of a home that the shard still serves, if it has more moves than the shard has counted. The shard keeps its own plans and stubs, and takes the count, the rating, the tags and the suspension.
  The fleet group also sends such a parcel when it checks a route. That covers a backup which has only the other shard's half, and an order that is no longer kept.
- **Tests.** `shard.TestAHomeThatIsStillServedIsTakenBackWithWhatChangedWhileItWasAway` and `fleet.TestAShardIsGivenTheParcelOfAHomeWhoseAbsenceItHasForgotten`.
- **Cost.** None that was measured. A report that the home saved while it was away is stored again, and readers skip the copy.
