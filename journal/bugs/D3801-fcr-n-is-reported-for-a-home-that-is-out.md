# D3801, D3807: FCR-N is reported for a home that has restarted, or been taken out

- **Status.** Mended
- **Found by** a reviewer of the design, and shown by a tester on real nodes.
- **Symptom.** D3801: an owner turned FCR-N off and restarted the agent, and 2 kW stayed reported for 110 s. D3807: homes were cut off and suspended, and 15 kW stayed reported, though their shares for dips left at once.
- **Cause.** FCR-N has its own ledger, and each operation had to remember it. A request that said nothing of the product was passed over, even from a new boot, which holds no such plan. Suspension and removal reached only the ledger for dips.
- **Fix.** `Shard.setService` is the one function that suspends, removes, rerates, revokes or releases a home, and it tells both ledgers and the books. A new boot empties the home's account of FCR-N.
- **Tests.** `shard.TestAHomeThatIsTakenOutLeavesBothFloorsAtOnce` and `TestANewBootThatSaysNothingOfFCRNHoldsNone`.
- **Cost.** None that we could measure: `BenchmarkStorm` takes 3.5 to 3.7 µs, as before.
