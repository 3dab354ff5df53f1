# C50: a share went back up between blocks while the clocks disagreed

- **Status.** Mended. Found by a tester of the fix of [C40](C40-back-to-back-blocks-overshot.md), on real processes. It is a case that that fix missed.
- **Symptom.** The meter was an hour behind, and three of five nodes were dead. One block lowered the north, and the next the coast instead. `capacity` showed the north ordered back to its full share just as the coast was told to shrink.
  That is the order by which C40 broke promise 5. This run had no homes, so no plans were summed. With a true meter the north stayed down.
- **Cause.** Missed blocks were looked for from the last change, by cluster time, up to the earlier of the two clocks. If those are far apart, that finds none.
- **Fix.** A contract counts as missed whenever either clock has passed the start or end of a block (`fleet.Config.missed`). Nothing changes while the clocks agree. The fleet config also keeps how far apart the clocks were at the last change. Either may have been right then, and either now, so shares stay down for the blocks between each pair of readings.
- **Test.** `fleet.TestNoShareGoesBackUpBetweenBlocksWhileTheClocksDisagree` failed before the fix, in three of its four cases. `TestNoShareGoesBackUpBetweenBlocksThoughAClockIsSet` failed in seven of its 25 cases while the clocks were taken to stay as far apart.
- **Run again.** On real processes the north stays down through the second block, and is whole after it.
- **Cost,** by reading. While the clocks disagree, or just after, a share can be held down for a block that never applied, until the fleet group finishes the change. The fleet config changed.
- **It assumes** that one of the two clocks is right, as blocks themselves do.
- **Attacked,** on seven real processes with 700 homes, two blocks back to back, and the fleet group's majority dead. The meter was an hour behind, 12 s ahead, set right from an hour ahead in the first block, or set an hour back in it. Each time the north stayed down through the second block, and was whole after it. This goes by the armed capacity, read every 4 s, not by exact sums.
