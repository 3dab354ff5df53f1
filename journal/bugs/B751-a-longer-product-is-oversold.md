# B751: a longer product is oversold with no question

Open.

- **Found by** a tester of the operator's tools, on real processes, at d134ffbf.
- **Symptom.** While a region sold `nordic-ffr`, a row of 632 kW of `gb-static-ffr` was booked without `--oversell`. Its homes then offered, and armed, 576 kW.
- **Cause.** `api.Region.OfferFor` ignores endurance, though an offer is sized for the product that is being sold.
- **Test.** `cli.TestALongerProductIsNotOversold` is marked, and expected to fail.
