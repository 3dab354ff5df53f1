# N5004: a disowned device's share of FCR-N is not free at once

- **Status.** Mended
- **Found by** a tester of the core, on five real nodes, in 2 runs of 2.
- **Symptom.** FCR-N stays at 52% of its sale for two minutes, beside homes that could hold it all. The reserve for dips is whole in 2 s. The shortfall is reported.
- **Promise.** `--disown` gives [a false device's share](../../docs/guides/stolen-token.md) to others without waiting for its lease.
- **Steps.**
  1. With a lease of 2 minutes, have 20 batteries, each with a reach of 1,250 W, hold 8 kW of FCR-N.
  2. Run `prearm device revoke-list FILE --disown` on ten of them.
  3. `GET /v1/continuous` shows 4,140 W armed and a ceiling of 8,160 W, and is whole after 120 s. If the ten are suspended instead, it is whole within 30 s.
- **Cause.** `Shard.revoke` calls `WriteOff` only on the ledger for dips. `continuous.Ledger.Close` keeps the plan in the ceiling until its lease ends, so no other share can rise.
- **Fix.** It writes the account off in both ledgers.
- **Cost.** None.
- **Test.** `apiserver.TestADisownedDevicesContinuousShareIsFreeAtOnce`.
