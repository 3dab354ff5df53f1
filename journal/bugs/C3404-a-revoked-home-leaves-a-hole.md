# C3404: a revoked home leaves a hole for a lease

- **Status.** Open
- **Found by** a tester of the reserve, with real agents and nodes of 0.3.0, twice.
- **Symptom.** Revoke a home that holds half of a small sale. Its agent stops, and nobody replaces it. A dip 90 s later got 4,450 W of 9,000, with 25,000 offered. It is reported. Suspending the home first leaves no hole.
- **Cause.** `ledger.Ledger.Close` keeps the plan under the ceiling, and a dismissal is never acknowledged.
- **Proposed fix.** Grant 0 W first, and dismiss the home once it has acknowledged that.
- **Test.** Marked as expected to fail: `shard.TestRevokedHomesAreReplacedWithinHalfALease`.
