# Availability can fall when a shard hears late of a static contract

- **Status.** Fixed by [the record of availability](../availability-record.md). A shard's own bound can still loosen, but every answer is recorded first, and a looser bound changes nothing. The fix of [C140](C140-availability-by-the-shards-product.md) had caused it. The rest of this page is from before the record.
- **Found by** a tester of that fix, whose page had it as a cost.
- **Symptom.** No answer is to be below an earlier one. A shard had 1,000 W armed under droop for ten minutes, and 100 W for ten more. It then heard five minutes late of a static contract, and its half hour fell from 660 to 390 kJ.
  On seven real nodes the fleet's total did not fall, in four runs, since two other shards went on adding to it. In two of those it grew by 0.7 MW s, against 5.9 with no partition, of which those two shards' part is about 3.9.
- **Cause.** A span keeps only its sum, its lowest and its highest floor. So the time that the shard had not heard is taken off at the highest.
  The promise check met it with no shard cut off, by reading: with seed 624933914 an answer fell by 10 W as a droop block ended, while a region's floor was far under its highest. Every shard hears a few milliseconds late.
- **Fix.** A droop span keeps up to 16 parts, finest where the floor moved and nearest the present (`shard/armedparts.go`). Static time is taken off at its own part's highest floor.
  The parts are dropped once two more droop spans have followed.
- **Tests.** `availability.TestAvailabilityDoesNotFallWhenAShardHearsLateOfAStaticContract` failed before, and passes. `availability.TestLateNewsOfStaticNeverRaisesAvailabilityAndIsExactIfTheFloorSeldomMoves` is new.
  `availability.TestAvailabilityDoesNotFallWhenLateNewsOfStaticMeetsARestlessFloor` was expected to fail. It now reads through the record, and passes.
- **What is left.** In 1,000 drawn half hours like those below, one shard's worst fall was 0.4% if it heard 5 minutes late, 0.007% at 10 s, and 0.001% at 1 s. The check's seed was not played again.
- **Cost.** The snapshot changed. A droop span that static follows keeps up to about 200 bytes more, and each entry under droop compares 16 parts.
- **What failed.** Three other fixes were built first. Each was played on 1,000 drawn half hours of one shard's record. The floor wobbled by 3%, and moved about every ten minutes to a level up to tenfold apart. Static was sold from the moment of the first answer, and the shard never heard.

  | a droop span also ends | answers that fell | the worst fall | bytes for a half hour |
  |---|---|---|---|
  | never, as now | 1,000 | 90% | 29 |
  | when the floor moves by a tenth, up to eight times | 997 | 7% | 106 |
  | every minute | 987 | 10% | 838 |
  | every minute, and the open minute counts as zero | none | | 838 |

  The first two only make the fall smaller. The first also uses up the spans that a return to static needs, whose time then counts as zero.
  The last cures it, and the marked test passed. But the record's bound of 524,288 spans then holds one year of droop, not thirty, so old half hours would be lost, which is worse.
  Every answer under droop also lags by up to a minute, and `TestDroopPlansCountForNothingWhileTheBooksHaveStaticAsSold` and `TestAProductThatChangesWithoutEndTakesFewSpansAndOverstatesNothing` failed. None was kept.
- **What a cure needs.** Static may be sold from any moment at which an answer was given, so the record must be able to give each earlier answer again. The minutes could be merged once a shard knew that droop was still sold after them.
  It hears only of changes today, so that takes a new message from the fleet group. That was not tried.
- **Attacked.** By a test of 3,000 drawn records, with static times, changes of product, steps of the clock and snapshots. No half hour was above the truth, and a record that went through snapshots stayed the same byte for byte.
  Reading found a later fall, which is mended: [C210](C210-availability-fell-an-hour-after-a-missed-block.md). On five real nodes, with no quorum through a static block and three leaders killed afterwards, no answer fell.
