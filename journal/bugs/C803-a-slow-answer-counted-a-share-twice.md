# C803: a slow answer counted a share twice

Fixed, and its fix has been replaced: see [C1601](C1601-a-total-that-was-never-held.md).

- **Found by** the promise check's second checker, in `disks` with seed 28499432: a total of 3,489,257 W, where homes never held over 3,488,188 W at once.
- **Symptom.** That call ran from 20.80 to 23.49 s, while two nodes were paused. On real processes we moved 60 of 100 kW between two regions, and paused the growing region's leader and another node. Two runs of three had totals of up to 140,870 W. Each shard's figure was true.
- **Cause.** A node added up floors however far apart it had read them, so watts that passed between two shards meanwhile counted in both.
- **What failed.** A quick second round, with the lesser of each shard's answers. Those three runs passed. But a shard with slow disks missed that round and kept its first figure, a floor could fall and rise between the rounds, and only the deepest level was compared.
- **Fix.** All floors are given as of the moment of asking ([floors.go](../../internal/node/shardserver/floors.go)). Each replica remembers the least floor of each 0.2 s, at every level, for 13 s.
  A shard that answers after more than 0.4 s is asked for the least that it had since the call began. That needs no entry, so slow disks do not delay it. If it does not say within 4 s, it counts as unheard.
- **Tests.** `shardserver.TestFloorsThatWereReadFarApartAreNotAddedUp` has each of those cases, and `TestAReplicaVouchesForNoFloorThatItDidNotSee`. The paused nodes were not played again on real processes.
- **Cost.** A slow answer shows a rising reserve as it was when the call began, or up to 0.4 s before. Each replica sums its floor once more for each entry, and keeps up to 35 kB.
