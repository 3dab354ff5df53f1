# Availability can fall when a shard hears late of a static contract

- **Status.** Open. The fix of [C140](C140-availability-by-the-shards-product.md) caused it, and that bug was worse: it billed power that was not there.
- **Found by** a tester of that fix, whose page had it as a cost.
- **Symptom.** No answer is to be below an earlier one. A shard had 1,000 W armed under droop for ten minutes, and 100 W for ten more. It then heard five minutes late of a static contract, and its half hour fell from 660 to 390 kJ.
  On seven real nodes the fleet's total did not fall, in four runs, since two other shards went on adding to it. In two of those it grew by 0.7 MW s, against 5.9 with no partition, of which those two shards' part is about 3.9.
- **Cause.** A span keeps only its sum, its lowest and its highest floor. So the time that the shard had not heard is taken off at the highest.
- **Test.** `shard.TestAvailabilityDoesNotFallWhenAShardHearsLateOfAStaticContract` is expected to fail.
- **What failed.** No fix was tried, for lack of time. A shard could begin a new span when it loses touch with the fleet group.
