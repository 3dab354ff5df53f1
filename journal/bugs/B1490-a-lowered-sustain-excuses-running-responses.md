# B1490: a sustain time that is lowered for a moment excuses the rest of a dip

Fixed by [the ledger of sales](../ledger-of-sales.md): an activation is owed for the sustain time of the plans that were valid when it began. The fault came with [B1302](B1302-a-longer-sustain-is-owed-at-once.md)'s fix.

- **Found by** a tester of that fix, on five real nodes with simulated batteries, in two runs of two.
- **Symptom.** A dip of 70 s began under a sustain time of 15 minutes. After 10 s that was set to 30 s, and 2 s later it was put back. After 40 s most homes lost power, and the fleet gave 36% of its share. Its pay factor was 1.
  With the sustain time left alone, or at 1a9a2174, the factor was 0. With no loss of power, the responses all ran on.
- **Cause.** `Chart.owedInEvent` takes the shortest sustain time that was valid at any moment since the activation began. But a running response keeps the plan under which it began, so a later plan shortens only the responses of homes that begin under it.
- **Not enough.** Excusing only what began while the shorter plans were valid would still have let the fleet off for a whole lease.
- **Test.** `fleet.TestASustainTimeThatIsLoweredForAMomentExcusesNoRunningResponse`, and `settlement.TestNoLaterSaleShortensAResponseThatHasBegun`, which also turns to a shorter product.
