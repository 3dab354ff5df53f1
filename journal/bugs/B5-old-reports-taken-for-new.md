# Reports from over 64 events ago were taken for a new event's

- **Status.** Mended.
- **Found by** the review of 4872d94.
- **Symptom.** A dark region was `unplaced` instead of `missing`. An export of those old reports then made the statement unreadable, and blocked every later export.
- **Cause.** The search for a wrongly dated recording passes over the reports of other events, but knew only 64 each way. An export kept only what closed revisions had read.
- **Fix.** The search is given the times of all other events. An export also keeps what the latest open revision read.
- **Tests.** `settler.TestOnlyAReportOfNoOtherEventMakesADarkRegionUnplaced` and `fleet.TestAnExportKeepsWhatAnOpenStatementRead`. Each fails without its half of the fix.
- **Run again.** The review's two cases, with 72 events on five nodes, failed before and pass. They take two minutes each, so they are not kept.
- **Cost.** A revision that had to search also stores the times of the events that it looked at.
- **What failed.** Passing over everything beyond the 64 would have made a recording that is months out read `missing`.
- **Attacked.** By reading, and by the review's tests. Nothing was found.
