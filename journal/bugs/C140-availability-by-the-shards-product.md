# A shard that was cut off billed droop plans for a static contract

- **Status.** Mended. It is what was left of [C4](C4-droop-plans-covered-a-static-contract.md).
- **Found by.** A tester of the core, at 46d38d0, on seven real nodes.
- **Symptom.** A partition left one shard working out of the fleet group's reach, and the contract turned from droop to static. For a minute about 1 kW of 900 was armed at the trigger. `availability` grew by 28 MW s, for good, where at most 11 had been armed.
- **Cause.** A shard adds up its floor for the product that it last heard of. Nothing compared that with what was sold.
- **Fix.** Each span of a shard's record says whether it was counted for droop. A read takes from the books the times for which static was sold, and in those a droop span counts as not known: zero. A declaration corrects it too.
  The other way round needs nothing, since the floor at the trigger is a lower bound under droop. The time before an entry is counted for the product that held before it, so a static block's last moments are not taken for droop.
- **Tests.** `apiserver.TestAvailabilityGoesByTheProductThatTheBooksHaveAsSold` fails without the fix, with 747 W under both products. It parts the books from the shards by a declaration, not by a partition.
  `availability.TestDroopPlansCountForNothingWhileTheBooksHaveStaticAsSold`, `availability.TestAProductThatChangesWithoutEndTakesFewSpansAndOverstatesNothing` and `fleet.TestStaticTimesFollowContractsBlocksAndDeclarations` are new.
- **Run again.** The tester's script, once, before this was merged with O123: 8.7 MW s, against a bound of 11.1. Six kept schedules with droop and a change pass under order 1.
- **Cost.** The snapshot changed, and a read makes one more call to the fleet group. What is taken off a span is its highest floor, for the whole time that the shard had not heard. If the floor was lower then, the half hour is understated, and can be under an earlier answer by that difference.
  After eight spans in one half hour, the rest of its static time may count as zero. That bounds the record.
- **The rest.** The books were read just before the shards. If the product changed in between, that one answer counted a cut-off shard for the length of the call.
  The books are now read again once the shards have answered, and if what was sold has changed the shards are asked again. That costs one more local read.
  `apiserver.TestAnAnswerGoesByTheProductThatIsSoldOnceTheShardsHaveAnswered` fails without it, with 738 W under both products. By reading, a month's pay has no such gap, since it ends before the books are read.
- **What failed.** Nothing else was tried.
- **Attacked,** by test and on seven real processes. The fall that is given as a cost breaks a promise, and is now a known issue: [C160](C160-availability-falls-after-a-late-static-contract.md). No overstatement was found by reading.
- **Attacked again.** Its latest fix was only read, by a tester. That found nothing.
