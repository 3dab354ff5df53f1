# After an accepted loss, an event could not be settled for as long as the survivors had lagged

- **Status.** Mended.
- **Found by** a tester of the operator's tools.
- **Symptom.** Two nodes were down for 160 s, in which a dip was settled. Three disks of a shard were then lost, and the loss accepted. Every new revision was refused, though every shard was heard, and the old one could not be closed.
- **Cause.** A revision had to read each shard's log at least as far as the last one did, and the loss had shortened that log.
- **Fix.** Indexes are not compared with those of an earlier epoch. A revision must still have every shard that the last one had.
- **Test.** `fleet.TestAnEventIsSettledAgainFromALogThatALossHasShortened`, which failed before.
- **Run again.** The tester's script, on six real nodes: the statement settles and closes at the first try, with the same totals.
- **Cost.** None.
- **Attacked.** On six real nodes, a closed statement over a shortened log was reopened, settled and closed with the same totals. By test, a revision of the old epoch that was made under fast clocks still overtook the new one, if every log was shorter, so that nothing could be closed for a while. It no longer does: `fleet.TestNoRevisionOfAnEarlierEpochOvertakesANewOne` failed before.
