# One request loaded every report, and exhausted three nodes

- **Status.** Mended in part: see [what is still open](#still-open).
- **Found by** the review of 4872d94.
- **Symptom.** Once a live meter followed months without one, `strays` or `settle` took nodes past 4 GB.
- **Cause.** Nothing dates those reports, so each may be of any time, and a shard's were all read into memory.
- **Fix.** That of [B7](B7-long-event-exhausts-a-node.md): a reader holds 96 MB at most. If most homes have over 64 such reports, placing them is hopeless, and the answer is 409 with the remedy, `prearm clock link`.
- **Tests.** `settler.TestAnUndatedPastIsRefusedWithItsRemedy` and `TestAShardIsHeldASliceAtATime`. `TestAFewHomesCannotKeepTheirShardOutOfAStatement` guards promise 8.
- **Run again.** With 240,000 homes and 150 events, on five processes: both are refused in 4 s, and no node passed 720 MB for `strays`, or 1,496 MB for `settle`.
- **Cost.** A request that is not refused can take minutes.
- **What failed.** A bound on the whole extract let 250 homes keep their shard out of a statement.
- **Attacked.** The review's script was run again on five processes: both requests were refused, in 12 and 15 s, and no node passed 1,556 MB. By test, ten homes of 1,000 that name an unknown era made settling and `strays` answer 409,
  if the others had no report of that time. "Most homes" is now counted on the roster (`settler.TestAFewHomesCannotPassForAnUndatedPast`).
- **Attacked again.** The second fix, in 54c747b, was only read, by another tester. That found nothing.
- **The rest is marked** by `settler.TestAnEventIsSettledThoughThePastIsUndated`. The time-out has no test.

## Still open

Settling is refused after months with no meter. Such reports could be settled as `unplaced`. `settler.TestAnEventIsSettledThoughThePastIsUndated` shows it, and is marked as expected to fail.
