# Availability fell an hour after a static block that a shard had missed

- **Status.** Mended. It was left by the narrowing of [C160](C160-availability-falls-after-a-late-static-contract.md).
- **Found by** a tester of that change, by reading, and shown by a test. One try on five real nodes did not show it: the shard came back under another leader, which begins a new span.
- **Symptom.** A shard under droop had no quorum throughout a static block. Its half hour was rightly answered as 1,380 kJ, and an hour later as 1,080 kJ.
- **Cause.** A droop span's parts were dropped once two more had followed with no news of static. This shard never had that news, so the block was then taken off at the span's highest floor.
- **Fix.** A span in which nothing was armed for a time keeps its parts.
- **Test.** `availability.TestAvailabilityDoesNotFallLongAfterAStaticBlockThatAShardMissed` fails without it.
- **Cost.** Up to about 200 bytes for each such span.
- **What is left,** by reading. A block that is missed within one lease, or static that is declared afterwards, can still be taken off at the highest floor once the parts are dropped. That is C160.
- **What failed.** Nothing else was tried.
- **Attacked.** By reading, and its test was run again. Nothing was found in this fix, but the README did not say what is left, and now does. A test showed another fall in the same code: [C220](C220-a-finished-half-hour-falls.md).
