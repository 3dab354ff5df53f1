# A share grew late, because another region's responses held the room

- **Status.** Mended as far as running responses allow. **The rest is forced, and promise 5 allows it:** "other regions may fall short only by that excess". Its test stays marked, since it demands the whole 97%.
- **The proof.** In that test the north's responses give 141.8 kW, and the limit is 105% of 280 kW, or 294 kW. So the south can have 152 kW, where it would need 164 kW: 97% of 180, less its largest car.
  Each response ends in a slot that was fixed when it began, and no server ends one (promise 1). One second after the release, when the south's 97% is owed again, 140.5 kW were still in force. No plan can close that gap.
  The south also leaves the last 2 to 3% of the limit free, since [a second dip must be paid](../tolerance.md). It had 164 kW 3.5 s after the release. The checker finds no unforced shortfall in that run, and a second dip would meanwhile have got over 110% of the new contract.
- **Found by.** A tester of the core, in [random runs](C21-droop-beside-static-loads.md#the-testers-random-runs) on real processes.
- **Symptom.** One share shrank and another grew, in or just after a dip. When the change's lease was over, the growing region had 78 to 91% of its new share, for up to 10 s. In virtual time it is 82% with a lease of 12 s, and 81% with the default lease and a dip of two minutes. It keeps all of its old share.
- **Cause.** The shrinking region's responses run on, so others grow only by [all but their excess](../contract-changes.md). The checker excuses that in `waits_count`, but promise 15 has no such exception.
  The excess was also measured against the new contract, though promise 5 allows the larger of the two while those responses run.
- **Fix.** If the contract has shrunk, and neither is droop, old responses take the difference first (`Summary.Outlasting`). Only what is in no plan counts, so it ends with them.
- **Tests.** `virtual.TestAShareGrowsIntoWhatTheEarlierContractLeaves` fails without the fix, at 86%. `virtual.TestAShareGrowsWithinALeaseThoughAnotherShrankInADip` is expected to fail.
- **Run again.** In the first case the south was within one rating of 97% about 4 s after the release, where it had taken 14 s. The fleet then had nearly all of the 294 kW that are allowed in force. Thirty drawn static changes near dips, most with a cut, kept every promise.
- **Cost.** Until the old loads are back, a dip may get up to 105% of the earlier contract, as it could in the lease after the change. The shards' summaries and the fleet config changed.
- **What failed.** With the excess left out of `Rollout.room`, the region was whole in 1 s. But the fleet then had 301.6 kW in force, where promise 5 allows 294 kW.
- **What cannot be mended.** No server can end a response, and promise 5 counts it until its load is back. Let *R* be the other regions' responses, *B* the new share and *C* the larger contract. The region can hold 0.97 *B* only once *R* + 0.97 *B* − 1.05 *C* has been restored.
  If the dip outlasts the change's lease, it owes that 1 to 4 s after the release. In the test that is 143 + 167 − 294 = 16 kW in 1 s, allowing one rating, where 2.5% of the contract is 6 kW. If over about a third of the contract moves, even 10 s of that rate are too little.
  Those loads are still off, so the fleet as a whole is not short of them.
- **What is left to try.** The same room is not used if either contract is droop, since the limit then differs at each level. And a borrower whose static responses hold a loan grows under droop only once the loan is back. In the `heal` trial's scenario with seed 73519, that left it at 90% of its new share for about 2 s.
- **Attacked.** The fix's scenario kept every promise on real processes, with both regions at 101%. Promise 5 held in the drawn changes under [C21](C21-droop-beside-static-loads.md), 46 of them static. The borrower's case is [C71](C71-static-loan-holds-up-a-change.md).
  The proof was checked by reading. Its bound on what must be restored holds. **Its example is no contradiction:** promise 7's rate is a mean over 10 s, which allows 62 kW in that first second, and 16 kW are needed. It is the homes' even ramp over 45 s that cannot give them.
  The promises contradict each other only where more than 10 s of the rate is needed, as the next sentence says, and the test is not such a case.

Of 36 more drawn changes to droop, one was short. Both shares were to grow, in a fleet of batteries, and a shallow dip began 1.5 s after the change. They grew some 3 to 6 s late, and had 83 to 85% until then. That is [C72](C72-dip-split-a-change-to-droop.md).

**Another attempt.** [A message that ends a response](../ending-responses.md) makes the region whole, but weakens promise 9. It is kept as the variant `yield`.

**In a swap of products,** most of what we had put down to this bug [could be mended](../late-swaps.md).

## Filling the ceiling meanwhile

The south plans for 102% of what it is ordered, under a ceiling of 105%. No response forces those three points. We let it fill them outside dips, as a region does [in a late swap](C1950-a-late-swap-left-room-unused.md). That is the variant `owed`.

| in virtual time, under order 1 | as it is | `owed` |
|---|---|---|
| the south's least, in the marked test | 82.2% | 85.4% |
| it has 97%, less one car, about so long after the release | 4 s | 3 s |
| its reserve for the next 5 s | 92 to 93% | 96% |
| of six second dips, 2.5 to 13.5 s after the release, those that lost pay | 1, at an error of 3.9% | 3, at 3.3 to 6.0% |

The test fails either way, and promise 5 allows the shortfall. Pay that is lost is lost for the whole fleet, so we kept the room free. The warning `region_waiting` now names the region.
