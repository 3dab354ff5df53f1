# P3607: the logs for a Nordic grid operator lack columns

- **Status.** Open
- **Found by** a tester who read the Nordic *Test Program for Prequalification of FCR*, 11.1 and table 19.
- **Symptom.** `quarters log` has no `RegStr_Fcrn`, `Pmin`, `Pmax`, `ResSize_Fcrn`, `NEM_MW_Fcrn`, `NEM_Fcrn` or `AEM_Fcrn`, and its name gives `1000ms` where the rule asks for seconds. By reading, `telemetry export` lacks their like for FCR-D, but for `ResSize`.
- **Cause.** `measured/rows.go` writes only a part of that format.
- **Proposed fix.** Write those columns.
- **Test.** Marked as expected to fail: `measured.TestTheNordicFileHasEveryColumn`.
