# B1302: a longer sustain time is owed at once, with no lease to take it up

Open. No fix has been tried.

- **Found by** a tester of the core, on five real nodes with 400 simulated batteries and no fault, in two runs of two.
- **Symptom.** The sustain time was raised from 30 s to 15 minutes, and a dip of 80 s began a second or two later. Homes stopped as their valid plans said. The error was 56%, and the pay factor 0. A dip that came 35 s later was paid in full.
  The [API's reference](../../docs/api.md#the-series-and-the-score) says that the band holds both contracts for a lease, each with its own endurance.
- **Cause.** `salesHistory.before` makes a `Former` only where `Sale.SameOwed` is false, and a `Sale` has no sustain time. Every duty is scored by the one `terms.sustain`, which is that at the crossing.
- **Test.** None.
