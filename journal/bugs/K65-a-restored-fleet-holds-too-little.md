# K65, C3412: a restored fleet holds too little for the envelope's lease

- **Status.** Open
- **Found by** a test of faults (K65), and a tester of the reserve on real nodes of 0.3.0 (C3412, twice).
- **Symptom.** K65: after a restore, a home that withdraws is not replaced until the envelope's lease has passed. C3412: take a backup before a booked hour of FCR-N and FCR-D begins, and restore it in that hour. Both fall to 0 W, though the homes held just what was due. FCR-N is back after 240 to 270 s. Both shortfalls are reported.
- **Cause.** `Shard.replacesHomes` waits for that lease. The backup's `Rooms` are 0, and `Config.move` lends nothing to a shard that is relearning.
- **Proposed fix.** Drop the two tests of time in `replacesHomes`, which passed when it was tried. Let relearnt plans stay, up to what the backup's schedule now sells.
- **Test.** Marked as expected to fail: `shard.TestARegionStaysWholeWhileItRelearnsAfterAnAcceptedLoss` (K65), `shard.TestHomesAreReplacedTwoLeasesAfterARestore` (K65). Schedule GivenUp 6200002 has a mark for it too: under order 2 the north is 1,600 W short for 9 s. None shows C3412 yet.
