# N5000: one home's future tally keeps the others' from the export

- **Status.** Open
- **Found by** a tester of the core, on five real nodes. It showed in 2 runs of 2, one of them with no clock set.
- **Symptom.** No export has the tallies of 20 homes, and their records give 410, "exported and deleted". They stay on the disks, where no route reads them.
- **Promise.** 8: what one home sends harms no other. And [tallies are exported before they are deleted](../../docs/guides/retention.md).
- **Steps.**
  1. Enrol 20 batteries. Run `prearm clock trust wall`, `prearm envelope widen nordic-fcr-n` and `prearm retention set 1m`, and sell FCR-N until a quarter-hour's end.
  2. Just before that end, have each home save a tally of that quarter-hour. Have one also send a signed tally that is dated in 2100. It is called saved.
  3. 75 s after the end, `GET /v1/continuous/records` has 20 that are `reported`. Run `prearm retention export`, and again a minute later.
  4. No file has a tally, and the records give 410. Without the tally of 2100, the first export has all 20.
- **Cause.** `quarters.Book.Take` saves a tally of any date. `TakeDeposit` puts all homes' tallies in one deposit, under the key of each. `shardserver.hasExpired` takes a deposit only once all of its keys have expired, and `apiserver.refuseDeleted` goes by the export's end alone.
  A home's quota allows three tallies in each quarter-hour, so one home can spoil most of a small shard's deposits. By reading, tallies made while cluster time is far ahead do the same.
- **Proposed fix.** File a tally that is dated after the entry's time in a deposit of its own, or export a deposit's expired tallies though it must be kept. To refuse such a tally would not do, since a home that was given a wrong time sends its tallies in order.
  The shard's `Expiry` covers the quarter-hour here, so refusing by that does not mend it.
- **Test.** `quarters.TestOneHomesFutureTallyKeepsNoOtherFromTheExport`.
