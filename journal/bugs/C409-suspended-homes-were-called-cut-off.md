# C409: suspended homes were called cut off

Fixed. A tester of the reserve suspended nine tenths of a region's homes. All went on checking in, and the share was armed. But the region had the critical alarm for a cut, and its telemetry was marked invalid.

A shard judged whether it was heard by its votes on calm, against all the homes that hold plans, and a suspended home did not vote.
Its request now counts as heard, at the same rate as any other's, and still has no say on calm. It cost nothing.

The test is `TestSuspendedHomesThatCheckInAreNotCutOff`.

Attacked: a wholly suspended region then held up the others' hand-over ([C584](C584-suspended-homes-outweighed-the-word-of-calm.md)).
