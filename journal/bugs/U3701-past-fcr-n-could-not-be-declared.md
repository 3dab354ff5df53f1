# U3701: FCR-N that was held with no price, or a wrong one, could never be corrected

- **Status.** Mended
- **Found by** a tester of an aggregator's day.
- **Symptom.** `prearm pay` advised `contract declare --price`, which refused the product.
- **Cause.** Only products for dips could be declared.
- **Fix.** The same command takes a continuous product, and sends it to `POST /v1/continuous/declarations`. The sale is filed in the almanac after all that it corrects, and the last word on a time counts. It changes only the regions that it names. A cut or a cover is refused there, since it holds for all that a region sells.
- **Tests.** `fleet.TestAPastContinuousSaleIsCorrectedByADeclaration` and `cli.TestAPastContinuousSaleIsDeclared`.
- **Cost.** One more route, and one more kind of command. Time that a restore forgot still earns nothing once it is declared, since what was armed is forgotten too (K3006).
