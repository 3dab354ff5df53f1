# D3806: a change that was confirmed late was reported as an overshoot

- **Status.** Mended
- **Found by** a reviewer of the design, who traced a region that seemed to have nearly twice its share in force.
- **Symptom.** An overloaded cluster took 55 s to confirm a smaller contract. The checker said that plans were over their limit, though none had outlasted its lease.
- **Cause.** Both checkers begin a change's lease soon after the request, so that a cluster gains nothing by answering late. They had one name for both faults.
- **Fix.** If the limits hold once each lease is counted from its confirmation, the breach is named `confirmed`. It still fails the run, and is line 12 to the promise check. A run that has both faults is called an overshoot.
- **Test.** Doctored histories in each checker, on both sides of that rule.
- **Cost.** `prearm sim check` judges a run twice if it has an overshoot and a change.
- **Not mended by this.** The overloaded cluster still confirms late.
