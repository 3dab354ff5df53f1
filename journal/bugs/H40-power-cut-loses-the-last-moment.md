# Homes that lost power in a dip were settled over 2% short

- **Status.** Mended once a response has lasted about 3 s. Before that it cannot be.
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
