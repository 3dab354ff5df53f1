# O576: a forgotten shard's reports are saved again with dates that nothing proves

Fixed.

- **Found by.** A tester of the fixes to restores and losses, on real processes with a live meter.
- **Symptom.** After `device resave`, all twelve reports of a forgotten shard were `unplaced`, though there was only one event. Homes that resent their own were placed.
  If `resave` got in first, ten of those twelve were not, and in a second run none was placed. `clock trust wall` placed them all.
- **Cause.** By reading: a report names an era of the forgotten shard's clock, which the new shard never had. `resave` files it without the wait for a new date (`awaitsDate`), and the home's better copy then counts as a repeat.
  [K2](K2-salvaged-reports-reach-no-statement.md)'s test trusts the wall clocks, and so did not see it.
- **Fix.** The forgotten shard's timeline is signed with its reports, and the new shard keeps it from that entry on (`Timeline.Learn`). So they are dated wherever the meter has read the old clocks.
  Such a report is no longer taken as saved when its home sends it with a present date, or can. The home's copy is stored, and the other is withdrawn.
- **Test.** `apiserver.TestAReportThatIsSavedAgainHidesNoBetterDateFromItsHome`, whose two cases with `resave` failed before. The first case was not played again on real nodes.
- **Cost.** About 35 bytes for each leader that the forgotten shard had, for at most 64 histories. If the home never returns, and no surviving reading of the meter has that clock, nothing can date the report, and it says `unplaced`.
