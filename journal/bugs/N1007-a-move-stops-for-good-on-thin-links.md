# N1007: a move stops for good on thin links, and nobody serves its homes

Fixed.

- **Found by** a tester of the cluster and the reserve, on five real nodes at 1b2866d4.
- **Symptom.** With links of 1 Mbit/s, one command moved 1,000 devices. Two minutes later no shard had 994 of them in one run, and 992 in another. Of those, 14 and 12 were running homes. `prearm status` counted about 106 of 1,100 devices, and no warning named the rest. With 8 Mbit/s the move ended within a minute.
  With 4 Mbit/s, five commands that moved 5,000 devices back at once had not ended after 80 s, in three runs of four. The fleet leader's link stayed full, and in one run no shard had 1,000 of them.
  A restore, with 5,000 earlier moves and 4 Mbit/s, stopped a new move for all 80 s that were watched, in one run of three.
- **Cause.** `fleetserver.Server.sight` gives 2 s to one call for up to 6,000 devices. Its answer has a whole parcel for each that the shard has released, at any time. A call that fails is made again, no smaller. Released devices are adopted only from that answer.
  These parcels had long names and tags, and no reports. With a full history, at 640 bytes, 1,000 need 2.6 Mbit/s, and 5,000 need 13.
- **Fix.** `sightIn` asks about 32 devices, and then four times as many, for as long as a page takes under 0.3 s more than the first. Each page has its own 2 s. The step goes on with the devices that were answered for, so its orders shrink with the link too.
  Released homes are asked about first, and the others take turns at the front.
  With that alone, all 1,000 were released at once, and the last had no answer for most of a minute. So a `fleet.Window` releases 128 at first, and then about as many as a step has carried.
- **Tests.** `fleetserver.TestAStepOfAMoveIsAsLargeAsTheLinkCarries`, `fleet.TestEveryMoveHasItsTurnAmongTheFirstFew` and `TestNoMoreHomesAreBetweenShardsThanTheLinksCarryInTwoSteps`.
- **Cost.** A step makes up to five calls to a shard, where it made one. A leader's first large move takes six rounds to reach 1,000 at once.
