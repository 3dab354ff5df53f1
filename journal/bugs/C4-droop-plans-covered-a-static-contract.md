# Droop plans passed for cover of a static contract

- **Status.** Mended.
- **Found by.** The review of 4872d94.
- **Symptom.** After a change from droop to static, 379 kW of 370 kW were shown as armed, and a dip a second later got 170 kW. `availability` counted the same.
- **Cause.** The floor was always read at the deepest level, where the two products meet.
- **Fix.** `shard.Armed` reads it at the trigger when the static product is sold. `capacity` and each shard's availability both use it, so the console, `--check` and the metrics follow. An assignment now names the product that is sold.
- **Tests.** `virtual.TestAStaticContractIsNotShownAsCoveredByDroopPlans` and `shard.TestDroopPlansAreNotAvailableToAStaticContract` fail on the old code. `apiserver.TestOnlyWhatIsArmedForTheProductThatIsSoldCoversIt` is new.
- **Run again.** The review's two cases pass, one of them in the console. The promise check's `blocks` trial passed at c116a11.
- **Cost.** `product` in `capacity` is now the one that is sold, not the one that is ordered. A static block after droop begins with a true shortfall, so its first half hour has a low point near zero. The log entry and the snapshot changed.
- **Attacked.** The review's two cases pass at 10da2df. On real processes, in changes from droop to static, the reported reserve fell to about zero until plans were static, as it should.
