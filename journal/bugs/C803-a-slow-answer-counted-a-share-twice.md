# C803: a slow answer counted a share twice

Fixed, but for shards that stay slow. The promise check's second checker found it in `disks`, with seed 28499432: a total of 3,489,257 W, where homes never held over 3,488,188 W at once.

That call ran from 20.80 to 23.49 s. The same seed pauses one node from 20.72 s, and another from 20.86 to 23.46 s. A node added up floors however far apart it had read them, so watts that passed between two shards meanwhile counted in both. Each shard's figure was true.

The trial held when it was played again. So we moved 60 of 100 kW between two regions six times in a run of real processes, and each time paused the growing region's leader, and another node 0.4 s later.
Two runs of three broke the rule, with totals of up to 140,870 W. With the fix none of three did. `prearm sim check` judges only each region's figure, and passed all six.

If the last answer takes over 0.4 s, the node now asks again, and each shard counts for the lesser of its two floors. That adds up to 0.4 s to such a call. `TestFloorsThatWereReadFarApartAreNotAddedUp` tests it.

A shard that does not answer the second round keeps its first figure, since slow disks may cost only time. So shards that are that slow can still be read apart. So can a floor that falls and rises again between the rounds.
We could not show the fault in virtual time, where the paused node gave up on the second shard.

Attacked, by reading only: the lesser floor is chosen at the deepest level, so at shallower levels a total can still mix two moments. No run has shown that.

`shardserver.TestAShardThatStaysSlowHasNoWattCountedTwice` is marked, and shows what is left.
