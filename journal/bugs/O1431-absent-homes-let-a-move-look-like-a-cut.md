# O1431: with many absent homes, a large move still makes a region look cut off

Fixed.

- **Found by** a tester of [O1306](O1306-a-move-makes-a-region-look-cut-off.md)'s fix, on five real nodes with no fault, in two runs of two.
- **Symptom.** A region had 400 running homes, and 200 more that were enrolled and not yet installed. Of the 400, 380 were moved. The region had the critical alarm `region_silent` for 84 s, and its telemetry was not `whole`. It stayed fully armed. With the same 20 and 200 homes and no move, nothing was raised.
- **Cause.** `Shard.present` is the lesser of the leased accounts and the enrolled homes. The first counts homes that have gone, and the second homes that are absent. So it takes about seven absent homes for each one that stays, and ends with the movers' leases.
- **Fix.** The ledger marks a closed account, and counts those apart. The shard's voters, and the count in its summary, leave them out. It costs one addition in each account's totals, and one flag in a snapshot.
  Accounts that format 3 closed have no mark, so for one lease after an upgrade the old bound still applies.
- **Test.** `shard.TestAShardWithAbsentHomesIsNotSilentWhenMostOthersHaveGone`, which failed before.
