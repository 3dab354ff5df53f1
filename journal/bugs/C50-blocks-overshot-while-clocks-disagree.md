# C50: a share went back up between blocks while the clocks disagreed

- **Status.** Mended. Found by a tester of the fix of [C40](C40-back-to-back-blocks-overshot.md), on real processes. It is a case that that fix missed.
- **Symptom.** The meter was an hour behind, and three of five nodes were dead. One block lowered the north, and the next the coast instead. `capacity` showed the north ordered back to its full share just as the coast was told to shrink.
  That is the order by which C40 broke promise 5. This run had no homes, so no plans were summed. With a true meter the north stayed down.
- **Cause.** Missed blocks were looked for from the last change, by cluster time, up to the earlier of the two clocks. If those are far apart, that finds none.
- **Fix.** A contract counts as missed whenever either clock has passed the start or end of a block (`fleet.Config.missed`). Nothing changes while the clocks agree.
- **Test.** `fleet.TestNoShareGoesBackUpBetweenBlocksWhileTheClocksDisagree` failed before the fix, in three of its four cases.
- **Run again.** On real processes the north stays down through the second block, and is whole after it.
- **Cost,** by reading. If the clocks have only just parted, a share can be held down for a block that never applied, until the fleet group finishes the change.
- **Limit,** by reading. Nodes do not remember what their clocks said before. If a clock is set by more than a block lasts while the fleet group is away, or cluster time is set back to before the last change, a missed block can still be overlooked.
- **Attacked.** Not yet.
