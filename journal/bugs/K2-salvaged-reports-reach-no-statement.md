# K2: salvaged reports reached no statement

Fixed.

- **Found by.** A reader of the known issues.
- **Symptom.** `salvage` wrote a forgotten shard's reports as CSV. Unless their homes resent them, they were never paid.
- **Cause.** A shard files a report only with two nodes' vouchers for its home's request, and the archive keeps no request.
- **Fix.** `device resave` has the authority sign them, and they reach the shards as orders. Each replica checks that signature: a stolen node can give orders, and must not gain a way to file reports.
  They count against their homes' quotas. One that the shard has is passed over whatever its date, or the old date would withdraw one that the home has since put right. The command reads back which are saved, and fails if any is not.
- **Cost.** A command and a route. The operator gives the time to begin at, since a shard remembers only a home's last 50 reports or so, and older copies would use up its quota. A report whose era was forgotten has only its shape to place it, unless wall clocks are trusted.
- **Tests.** `apiserver.TestReportsThatWereSetAsideReachTheirStatement`, `shard.TestOnlyReportsThatTheAuthorityHasSignedAreSavedAgain`.
- **Attacked.** On real processes, with 25 s reports, a revoked home and one that was leaving its shard: every record came back the same, and a second run changed nothing. It took another fleet's folder too: [O574](O574-resave-took-another-fleets-reports.md).
  A file that the last release set aside was read after an upgrade. A forgotten shard's reports are saved, but not placed: [O576](O576-resaved-reports-are-unplaced.md).
