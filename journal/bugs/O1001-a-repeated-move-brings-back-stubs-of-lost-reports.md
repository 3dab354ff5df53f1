# O1001: after a loss, a repeated move brings back the stubs of lost reports

Fixed.

- **Found by** a tester of the cluster and the reserve, on ten real nodes at 1b2866d4.
- **Symptom.** Two shards had the same five nodes. While two of those were down there was a dip, and then 20 homes were moved between the shards. The other three disks were lost, and the loss was accepted.
  The movers were on line, and all 20 were `missing`: the statement had 292 kJ for 361, and there was no stray. `prearm device resave` said that all 80 reports of a returned disk were saved, and stored none of those 20. With no move, every report came back.
  With a loss in one shard, 7 of 10 homes that had left it and come back were `missing`.
- **Cause.** The first fix for [O701](O701-a-movers-resent-report-is-dropped.md) runs as the epoch begins. The fleet group repeats the adoption after that, and `adopt` takes the stubs in the old parcel. `fileReports` and `hasSaved` believe them.
- **Fix.** A mover's stubs are now doubted one by one, and never dropped: see [`doubts.go`](../../internal/core/filing/doubts.go). A new epoch doubts those that other shards saved, and so does the adoption of a parcel from another epoch.
  A doubted report is stored again when it comes, and is not called saved before. A doubt goes with the home to its next shard.
- **Tests.** `shard.TestAMoversEarlierReportsAreStoredOnceMoreInEachEpoch`, `TestADoubtMovesOnWithItsHome` and `TestASalvagedReportOfAMoverIsNotCalledSavedUntilItIs`.
- **Cost.** A parcel names its epoch, and a mover takes up to 10 more bytes of a snapshot. Every contact takes 8 more bytes of memory.
- **Not chosen.** To doubt at every adoption needs no epoch in the parcel. But once a fleet has been restored, each plain move would then store up to 42 copies.
