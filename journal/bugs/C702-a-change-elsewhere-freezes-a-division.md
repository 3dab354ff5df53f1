# C702: a change that waits in another region keeps a split region short

Fixed.

- **Found by** a tester of the cluster and the reserve, on five real nodes at d134ffbf.
- **Symptom.** North had heaters in one shard and batteries in another. A block turned it to FCR-D, and halved the coast, whose 30-minute responses were still running. There was no fault.
  North held 42 of its 100 kW, with 210 kW on offer, for all ten leases that were watched. The shortfall was reported. It was full within 10 s if it had one shard, or if the block left the coast alone.
- **Cause.** `Config.NextDivision` and `State.divide` wait until no change is under way in any region. So the heaters' shard keeps two thirds of the share, and can lend the other only a quarter of that one's part.
- **Fix.** A region is divided once its own shards are within their assignments, whatever other regions wait for. A step of the rollout comes first. A proposal or a relearning fleet still stops all division.
- **Test.** `fleet.TestARegionIsDividedWhileAChangeWaitsForAnother` fails without the fix.
- **Run again.** North was full within 10 s of the block's start, and stayed so. The control passes.
- **Cost.** A change that waits can take more revisions.
- **Attacked** by reading only. Nothing was found.
