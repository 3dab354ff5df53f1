# O749: settle reads a bare date as UTC's

Open.

- **Found by** a tester of the operator's tools, on real processes, at d134ffbf.
- **Symptom.** With the market in Europe/Stockholm, `prearm settle --all-before DAY` settled a dip of 00:30 on that day. `prearm availability --from DAY` began at 01:00, which has since been fixed.
- **Cause.** `timeFlag.Set` reads a date in UTC.
- **Test.** None yet.
