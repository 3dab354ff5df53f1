# O544: a forecast had the wrong hours where the clocks skip midnight

Fixed.

- **Found** by a tester of the operator's tools, in the zones of Santiago, the Azores and Havana.
- **Symptom.** That day's forecast began at 23:00 of the day before, and lacked its last hour.
- **Cause.** For a local time that does not exist, Go may give the hour before.
- **Fix.** The forecast takes its day from `timetext.Day`, as the booking of sales does.
- **Test.** `TestAForecastHasTheHoursOfADayWhoseMidnightIsSkipped`.
- **Cost.** None.
