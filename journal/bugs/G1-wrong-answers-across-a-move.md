# G1: wrong answers across a home's move

- **Status.** Mended. Found by reading, by tests of what had none, and by a trial on real nodes. The first four need a report that was dated again, as after a theft.

| symptom | cause | fix |
|---|---|---|
| A report was paid in the event of its thief's date | Its withdrawal was in the home's new shard, and each shard's reports were joined alone | They are [put in one order](../moves.md#reports-follow-their-homes-journey) first |
| It was listed as a stray, and twice among the home's activations | The same | Those readers also fetch the partner shards' withdrawals |
| It was closed in two events | The check skipped a closed statement that paid nothing in the shard which held the withdrawal | It looks at all of the home's shards |
| It was closed in two events **with no move at all**, if the right one was closed first, and then an older revision of the wrong one | The check read the log only as far as that revision's cut | It also reads what was saved since |
| A saved report was `missing` | Its old shard was cut before the release, and its new one after the adoption | A home counts as moved only once its first shard has let it go, or has forgotten it |
| A stolen leader's reports were paid to another shard's home | Any shard's word that it had adopted a home was believed | The shard must be on the home's route, and have the key that it was enrolled with |
| A home between two shards was shown as `revoked`, and left out of the suspects | Its old shard answered for it | The call waits until it has arrived |
| It was left out of the list of all devices | Neither shard listed it | That list has a home where it was enrolled, with its new shard's answer. So pages neither skip nor repeat one. A note in the guide was our first answer, and no fix |
| A closed statement gained a row for each region that was added later | Its rows came from the present regions | It lists those whose shards it read, or lacked |

- **Tests.** `apiserver/moved_reports_test.go` and `settler.TestAMoverHasOneTrueRecordWhateverItsNewShardSays`, which failed before. The last three rows were seen in the trial, and are kept out by `apiserver/move_test.go`.
- **Wrong guess.** We expected the check for disowned devices to fail across a move too. It passed.
