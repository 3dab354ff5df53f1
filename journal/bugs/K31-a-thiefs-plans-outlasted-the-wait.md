# K31 and K37: a thief's plans outlasted the room that was kept for them

K31 is fixed. K37 has no fix, and the operator is told.

- **Symptom.** After a stolen node was replaced, each silent home counted at its rating for 130 s, the time that a home needs to come back. One that lost packets kept the thief's plan for the envelope's lease, while shares rose into its room.
- **Fix.** A silent home counts until the envelope's lease has passed as well, since it may take its last plan just as that time ends. A request ends the wait as before.
- **Our first idea** was one later deadline for all. A liar that goes on claiming the thief's plan would then hold up a change of contract for up to an hour, whatever it said (`TestAfterATheftALiarDoesNotHoldUpAChangeOfContract`).
  So a home that is heard keeps the later deadline only if it says that its plan lasts beyond the earlier one. A liar can still say so, and then costs its rating, as a home whose replies are lost truly would.
- **Cost.** Homes that are switched off hold their ratings for the envelope's lease: 4 more minutes by default, and an hour in a fleet of the first release. Meanwhile no share rises into that room, their shard's share cannot be taken over, and a change that needs the room stays unfinished.
- **K37.** A thief on a home's own line can renew its plan for ever, and the cluster hears just what it hears of a home that is switched off: nothing. To keep room for ever would let the homes that are gone eat the contract.
  So the warning `homes_not_back` counts them until each is heard or revoked, and says whether room is still kept.
- **Tests.** `shard.TestNoShareRisesBesideAThiefsPlansThatOutlastTheWait`, `TestAfterATheftRoomIsKeptForAsLongAsAHomeSaysThatItsPlanLasts`, `fleet.TestShardsAreToldHowLongAThiefsPlansMayLast` and `reserve.TestHomesThatAreNotBackFromAThiefAreCounted`.
