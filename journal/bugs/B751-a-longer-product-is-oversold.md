# B751: a longer product is oversold with no question

Fixed.

- **Found by** a tester of the operator's tools, on real processes, at d134ffbf.
- **Symptom.** While a region sold `nordic-ffr`, a row of 632 kW of `gb-static-ffr` was booked without `--oversell`. Its homes then offered, and armed, 576 kW.
- **Cause.** `api.Region.OfferFor` ignores endurance, though an offer is sized for the product that is being sold.
- **Fix.** A request says what percentage of its offer would be left under sustain times of 20 min, 31 min, 1 h and 4 h (the option `stamina`). Shards sum those, and a sale is judged by the next of them. `contract set` now also checks a longer sustain time, which it had compared with itself.
  A home that does not say counts for the energy that it offers now, and the refusal says how much of the offer that is.
- **Not chosen.** That bound for every home needs no change of protocol, but would allow a sixtieth of the offer here, so every such sale would need `--oversell`. To send the stored energy would leave out cars' departures, charging that ends, and what the house takes.
- **What lost.** To count a home that does not say for nothing. A change from 15 to 20 minutes was then warned of in a region with twice the power that it needed.
- **Tests.** `cli.TestALongerProductIsNotOversold`, `cli.TestALongerSustainTimeIsCheckedLikeALargerSale`, `apiserver.TestARegionsOfferForALongerSaleIsWhatItsHomesSayWouldLast` and `device.TestARequestSaysHowMuchOfItsOfferWouldLastLonger`.
  On real nodes the first case is now refused, at 582 kW, and so is its control.
- **Cost.** Six bytes in each request that has an offer and no report, and 12 bytes of memory for each home. A released agent's car is estimated as a battery would be.
- **Attacked.** With 200 simulated homes and a share of 0, `lasting` was within 4% of what they offered up to 70 s later under 30 minutes and an hour. Real agents were not tried.
