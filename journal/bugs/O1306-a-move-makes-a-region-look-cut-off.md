# O1306: moving most of a shard's homes makes its region look cut off

Fixed.

- **Found by** a tester of the core, on five real nodes with no fault, in two runs of two.
- **Symptom.** Of 400 homes, 380 were moved. The 20 that stayed checked in as ever, and held the whole share. For 78 s the region had the critical alarm `region_silent`, and its telemetry was not `whole`. Moving 200 raised nothing.
- **Cause.** `Shard.vote` wants votes from an eighth of `Present`. That counts the closed accounts of homes that have gone, until their leases end. By reading, revoking as many does the same.
- **Fix.** The count of homes that can vote is at most the number that are still enrolled in the shard.
- **Test.** `shard.TestAShardIsNotSilentWhenMostOfItsHomesHaveGone`, which failed before.
- **Cost.** None.
- **Attacked.** Its script and control pass on the fixed programs. With 200 more homes that are enrolled and absent, the alarm is still raised: see [O1431](O1431-absent-homes-let-a-move-look-like-a-cut.md).
