# Homes that lost power in a dip were settled over 2% short

What is left is unknowable, and the record says `cut_short` (`agent.TestAReportThatIsCutBeforeItShowsAnyPowerSaysSo`). No test is marked any more.

Open only for a cut in a dip's first 0.6 s, or a handful of homes, where no fix exists. [Counting ahead](#the-fix-count-ahead-and-judge-the-total) mended the rest. The sections before that one are its history.

- **Found by** the review of 4872d94, as a claim that the documents took back.
- **Symptom.** 92.5% was settled if homes lost power in a dip's first seconds (promise 10). Even after 20 s a cut could leave 97.8%.
- **Cause.** Checkpoints were 0.2 s apart, or a fiftieth of the activation, which loses 1% on average. But homes cross together and may lose power together, so the worst case counts. The example device wrote one every 2 s.
- **Fix.** A checkpoint is written before the activation has grown by a hundredth, and so at every reading for the first 10 s. The example device does the same, as far as a tenth of its time allows, since a write blocks it.
- **Tests.** `device.TestAPowerCutLosesUnderAFiftiethOnceADipHasLastedThreeSeconds`, which failed before, and the example's "a loss of power costs under 2% of an activation".
- **Run again.** The review's run was not played again. In `virtual.TestAStatementIsTrueThoughHalfTheHomesLosePowerInTheDip` over 99% is settled.
- **Cost.** A dip of a minute takes about 420 writes, and took 140. Renewals take 4,000 a day. The checker still allows a home the old interval.
- **Open, with proof.** Let a reading and a write take *w*. A cut at *t* and one at *t* + *w* can leave the same disk, and so the same report, though the energies are as *t* to *t* + *w*. A home is paid only for what it gave, so the report is at most the first, and that is within 2% of the second only if *t* is over 49 *w*.
  That is 2.5 s for readings 50 ms apart, and 0.5 s more for each 10 ms that the disk takes. Faster writes only shorten it: a cut before the first leaves nothing. What is lost is that last *w*, of the homes that lost power. Only a box that outlasts the cut can cure it.
  `device.TestAPowerCutLosesUnderAFiftiethInADipsFirstSeconds` is expected to fail.
- **Attacked.** A real agent was killed 4 s into a dip and started again, and was settled 1.7% short. No power was cut.
  The proof holds. An estimate that may overpay by as much as it may underpay would halve the 49, but not remove it.

## Two attempts at the first seconds

[`count-ahead.patch`](../../experiments/variants/count-ahead.patch) has both.

- **Count ahead.** A checkpoint adds, as assumed energy, what the present power gives in the mean time from a checkpoint to a cut that leaves it on the disk. The agent times its own writes for that.
- **Write back to back.** For a response's first 10 s, each write begins as the last ends, and waits for no reading.

`agent.TestWhatACutLeaves`, in the patch, runs the agent in virtual time. At each millisecond of a dip of 12 s it compares the disk with what a model battery has really given, for five lags from 60 to 100 ms.

| a write takes | | kept by a cut at 1.0 to 1.2 s | over 2% out until | writes |
|---|---|---|---|---|
| 2 ms | as shipped | 88.5 to 99.8% | 4.8 s | 219 |
| | ahead | 91.9 to 103.1% | 3.4 s | 219 |
| | back to back | 94.6 to 99.8% | 2.4 s | 4,995 |
| | both | 94.9 to 100.1% | 2.2 s | 4,995 |
| 30 ms | as shipped | 85.5 to 96.9% | 6.1 s | 219 |
| | ahead | 92.6 to 103.0% | 3.3 s | 219 |
| | back to back | 88.6 to 96.7% | 5.1 s | 352 |
| | both | 93.8 to 101.9% | 2.9 s | 352 |
| 100 ms | as shipped | 70.7 to 88.9% | the end | 118 |
| | ahead | 84.4 to 106.2% | 6.5 s | 119 |
| | back to back | 71.5 to 88.9% | the end | 119 |
| | both | 89.4 to 106.2% | 4.6 s | 118 |

That is the last of three runs. The others were within 0.1 s of it, but for "ahead" at 100 ms, which reached 7.1 s. The least kept in any was 65.6%, as shipped at 100 ms.

**The marked test still fails,** with 93.9% against 93.8%. It takes what was delivered from a checkpoint too, so counting ahead moves both of its figures, and it writes only at readings. The table is the fairer judge, and no row of it is within 2% after a second.

**Neither was kept.** Together they halve the time, and do not end it. Counting ahead pays some homes for energy that they never gave, and `TestAHandBackThatIsCalledOffCostsNoEnergy` fails for that.
Writing back to back gains much only on a fast disk, where it takes 23 times the writes.

**Our "about 3 s" was too low.** It holds for equipment that is read the moment it obeys, and a write that takes no time. The agent also sees the rise up to a reading late. A whole response makes that up when it sees the fall as late, but one that is cut never does.
The known issues now give the measured times. Each such record says `cut_short`.

## The fix: count ahead, and judge the total

We had rejected counting ahead by its worst home. But promise 10 bounds an event's total, and homes read their meters out of step, so their errors cancel.
The agent, the simulator's homes and the example device now all count ahead. This is the total kept by 100 agents that lose power together, before and after:

| a write takes | cut at 0.5 s | at 1 s | at 3 s |
|---|---|---|---|
| 2 ms | 82, 100.4% | 93, 100.1% | 98, 100.0% |
| 30 ms | 71, 100.4% | 90, 100.2% | 97, 100.0% |
| 100 ms | 23, 80% | 72, 96% | 92, 99.2% |

- **Guards.** A checkpoint stays within the rating, or its home would be a suspect. It adds at most 0.3 s of its curve, and a shard allows just that much when it asks whether an old disk's checkpoint is a copy.
- **Tests.** `agent.TestAnEventIsSettledTrulyThoughEveryHomeLosesPowerEarly`, `virtual.TestAStatementIsTrueThoughEveryHomeLosesPowerEarlyInTheDip`, `device.TestACheckpointNeverCountsAheadPastTheRating`, `device.TestAnOldDisksCheckpointIsACopyThoughItCountedAhead`, and two of the example's for rule 12.
- **Cost.** One home may be overpaid by up to 0.3 s, which is in `assumed_j`.
- **What failed.** A first draft let the shard overlook all of a checkpoint's assumed energy. That is all of a load's, so a thief's empty report could have covered it.
  The simulator was still 3 to 6% short: a late lane skipped every other checkpoint. They now go by the reading's time, and it is 1.3 to 1.6% short, in steps of 20 ms.
- **What is left.** Until a write has shown any power, a home that gave some has the same disk as one that gave none. With few homes, the errors do not cancel. With writes of 100 ms, the test demands 2% only from 2.5 s.
  `agent.TestAnEventIsSettledTrulyThoughPowerFailsBeforeTheFirstWrite` is expected to fail. So is `device.TestAPowerCutLosesUnderAFiftiethInADipsFirstSeconds`, for one home, though it takes the true energy from a checkpoint.
