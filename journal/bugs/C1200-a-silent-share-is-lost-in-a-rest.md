# C1200: a silent home's share was neither given nor replaced while a line was at rest

Fixed. Two narrower cases are left: [C1390](C1390-no-word-of-a-rest-near-the-trigger.md) and [C1450](C1450-no-takeover-in-a-rest.md).

- **Found by** a tester of the fix for [C1021](C1021-a-touch-of-49.9-hz-uses-up-fcr-d.md), on real processes. That fix brought it in.
- **Symptom.** Under `nordic-fcr-d-up`, frequency touched 49.89 Hz for 2 s, and then rested at 49.93 Hz. One of four batteries was cut off, with 4,920 W. Five leases later a dip got 3,680 W of 8,000, and a pay factor of 0. The other three offered 15 kW, and the shortfall was reported.
  With no touch they took the share within two leases, and the dip got 8,280 W.
- **Cause.** The home's response ends at rest, so it falls back when its lease ends. The ledger did not know of rests. `Ledger.ended` held the room until calm over 49.95 Hz, or for the sustain time and 75 s.
- **Fix.** A request's new option `rest` says for how long frequency has been 20 mHz or more above the trigger. A shard polls that as it polls calm, with the same quorum, and passes the result to the other shards.
  The ledger frees an expired plan's room in two cases. Its home holds only lines, sets `own_release`, and the rest has lasted 15 s (`Ledger.rested`). Or its home last said that it had no response, and the rest has been unbroken since before then (`neverCalled`).
  A home that was heard responding well into the rest keeps its room.
- **Released agents** do not set `own_release`, so a response of theirs keeps its room, and still answers the next dip. They state no rest, and so vote against it.
- **Tests.** `virtual.TestSilentHomesAreReplacedWhileALineIsAtRest` and `TestACutOffRegionIsReplacedWhileALineIsAtRest` end in a full dip, in which the checker watches the ceiling.
  Also `ledger.TestARestFreesOnlyTheRoomOfResponsesThatItEnds`, `device.TestARestIsStatedWhileFrequencyKeepsClearOfTheTrigger`, and its twin in the JavaScript device.
- **Cost.** An optional field of about 8 bytes, which is not sent in calm. About 5 bytes in each entry of a shard's log, and a second poll.
- **Not taken.** Two cures need no new field. A home could keep its curve through a rest once its lease is over, but a dead plan would then answer a new crossing ([C1030](C1030-an-expired-fcr-d-plan-answers-a-new-crossing.md)).
  Or the shard could take `unanswered` as word of a rest. That leaves no margin for sensors that differ, so a response that still ran could lose its room.
- **Attacked** on real processes, each time with a full dip after the rest. None got over 105%: with sensors 18 mHz apart, with the shard's leader killed twice and paused once, with touches of the trigger, or with an agent of either release as the silent home.
  Nodes of both releases went on renewing agents that stated a rest. Lying homes and the JavaScript device were not tried.
