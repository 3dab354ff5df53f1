# H5500, H5501: the probe limited sound batteries

- **Status.** Mended. Both came with the fix of [P3617](P3602-one-movement-was-proved-and-others-were-sold.md), and were never released.
- **Found by** a tester of that fix, who ran the released agent and the new one side by side.
- **Symptom.** A battery that ramps at 2.8 kW/s was probed while it gave its house 2 kW, and was said to be slow through zero. It then served no FCR-N, and while it charged at 1 kW it offered 1 kW, and not 5 kW (H5500).
  A half-full battery whose import limit left it 1,200 W had the same limits. It was told to be probed again when neither full nor empty, which could never help (H5501).
- **Cause.** The pass through zero was always of the whole rating, but was held to the time of the response, which had only the 3 kW that were left. And no pass was tried with less than a quarter of the rating to charge by.
- **Fix.** The pass is no larger than the response. It is tried if the battery may charge by over a tenth of its rating, and the advice names the site's limits too.
- **Tests.** `agent.TestARampIsNotTakenForARest` and `agent.TestALittleRoomToImportProvesABattery`.
- **Cost.** None. A site that leaves its battery a tenth of its rating or less still has those limits, since so little cannot be told from rest.
