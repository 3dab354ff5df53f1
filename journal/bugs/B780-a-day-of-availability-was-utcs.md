# B780: a day of availability was UTC's, and had 49 half hours

Fixed.

- **Found by** a tester of the books.
- **Symptom.** `prearm availability --from DATE --to DATE` began at UTC's midnight, and ended with the next day's first half hour. Adding up days counted that twice.
- **Cause.** A date was read as a moment in UTC, and a period includes its end.
- **Fix.** For `availability`, `strays` and `history` a date is the market's, and the period stops just before the one given as `--to`.
- **Test.** `cli.TestAPeriodOfDatesIsJustTheMarketsDays`.
- **Cost.** One more request. A script that wants UTC's days must write the times out.
