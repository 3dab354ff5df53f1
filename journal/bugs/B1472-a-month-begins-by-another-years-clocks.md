# B1472: a month begins by another year's clocks

Fixed.

- **Found by** a tester of the operator's tools, by reading. It was shown in a test, and not on real nodes.
- **Symptom.** With Africa/Casablanca set in January 2022, May 2023 began an hour late. So `prearm pay` put that hour in April.
- **Cause.** Setting the zone keeps one offset for each month of the year. Morocco's clocks follow Ramadan, and any country may change its rules.
- **Fix.** `Server.soFar` takes a month's bounds from the zone's rules for that year. Shards need the offsets only to know when an hour begins.
- **Cost.** None.
- **Test.** `apiserver.TestAMonthBeginsAtItsOwnYearsMidnight` fails without the fix.
- **Attacked.** On real nodes, 335 of 336 months began at the right time, in seven zones. Asuncion's October 2023 began an hour early, since its clocks skipped that midnight. No zone does that from 2024 to 2037, by today's rules.
