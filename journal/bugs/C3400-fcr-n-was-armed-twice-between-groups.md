# C3400: FCR-N was armed twice as it moved between bidding zones

- **Status.** Mended
- **Found by** a tester of the reserve.
- **Symptom.** An auction moved a sale from one group to another. Homes held 127% of it with no fault, and 201% with the first region cut off.
- **Cause.** Room moved within each group alone, so a rise waited for no fall elsewhere. A region that left a group while others covered for it had the same fault.
- **Fix.** `room.Move` takes all the groups. One grows only into what the fleet has sold and nobody holds.
- **What we turned down.** That bound alone. While a silent shard held the room of an ended sale, no other group could have passed room between its own shards, so its covers would have stopped. A group may therefore lend again what it has just been given back, which raises no total.
- **Tests.** `fleet.TestASaleThatPassesToAnotherGroupWaitsForItsRoom`, `TestARegionThatLeavesItsGroupWaitsForItsCoverToEnd` and `TestOneGroupsExcessDoesNotStopAnothersRoomFromMoving`.
- **Cost.** A zone whose sale rises is short until the zone whose sale fell has given its room back. That takes a check-in, or a lease if its homes are cut off. A shard without a majority holds its room as it does within a group.
