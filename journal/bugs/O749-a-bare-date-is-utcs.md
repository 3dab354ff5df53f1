# O749: settle reads a bare date as UTC's

Fixed.

- **Found by** a tester of the operator's tools, on real processes, at d134ffbf.
- **Symptom.** With the market in Europe/Stockholm, `prearm settle --all-before DAY` settled a dip of 00:30 on that day. `prearm availability --from DAY` began at 01:00, which has since been fixed.
- **Cause.** `timeFlag.Set` read a date in UTC.
- **Fix.** Every command that asks the cluster moves its bare dates to the market's midnight, in one place. `restore` and `telemetry export` have no cluster to ask, and keep UTC's.
- **Cost.** A script that gives a bare date to `settle`, `contract`, `meter`, `clock` or `device` now means another moment, if a zone is set.
- **Test.** `cli.TestAPeriodOfDatesIsJustTheMarketsDays`, and the cancelling of a block by its date in `changesTheContract`.

Attacked: a day of availability was the market's in Stockholm, London and New York.
