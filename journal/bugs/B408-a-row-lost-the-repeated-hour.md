# B408, H403: a long row lost the hour that the clocks repeat

Fixed.

- **Found by** a tester of an aggregator's month, and by a tester of outside formats, on real processes.
- **Symptom.** In Stockholm's autumn, 23:00 to 03:00 and 03:00 to 07:00 left an hour unsold between them, with no word.
- **Cause.** The first 02:00 to 03:00 ends as the clocks go back, so 03:00 was read as that moment, however early the row began.
- **Fix.** That reading is only for a row that begins in the repeated time. Where clocks skip midnight, as in Santiago, `time.Date` gave the day before: hour 24 and the next hour 1 were refused, and a forecast had the wrong hours.
  `timetext.Day` now gives a day's bounds to both. A long row that starts at a skipped time, such as `03-06` in Helsinki's spring, begins at the change; its refusal had advised leaving it out.
- **Test.** `cli.TestARowIsByTheClockWhereTheClocksChange`, `cli.TestRandomBookingsSellWhatAPlainModelDoes`, `apiserver.TestAForecastHasTheHoursOfADayWhoseMidnightIsSkipped`.
- **Cost.** None.
