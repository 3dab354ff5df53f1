# K15: a meter's brief restart misdates a crossing

Open. No time yet.

- **Found by** a tester of suspected faults, from a lead of an audit.
- **Symptom.** The meter restarted for 1.2 s at a steep fall. The crossing was 0.89 s early, and nothing was `unmeasured`. Pay was not affected.
- **Cause,** as read. `Trace.silent` takes a gap of under 2 s for a straight line.
- **Test.** `settlement.TestACrossingInAMetersRestartIsDatedTrulyOrCalledUnmeasured` is expected to fail.
