# O576: a forgotten shard's reports are saved again with dates that nothing proves

Open.

- **Found by.** A tester of the fixes to restores and losses, on real processes with a live meter.
- **Symptom.** After `device resave`, all twelve reports of a forgotten shard were `unplaced`, though there was only one event. Homes that resent their own were placed.
  If `resave` got in first, ten of those twelve were not, and in a second run none was placed. `clock trust wall` placed them all.
- **Cause.** By reading: a report names an era of the forgotten shard's clock, which the new shard never had. `resave` files it without the wait for a new date (`awaitsDate`), and the home's better copy then counts as a repeat.
  [K2](K2-salvaged-reports-reach-no-statement.md)'s test trusts the wall clocks, and so did not see it.
- **Not tried,** since neither is a small change: carrying the forgotten shard's timeline with its reports, or filing a copy that has a new era. The guide says to let the homes go first.
- **Test.** `apiserver.TestAReportThatIsSavedAgainHidesNoBetterDateFromItsHome`.
