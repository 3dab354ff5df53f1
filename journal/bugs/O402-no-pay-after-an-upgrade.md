# O402: after an upgrade from the first release, `pay` knows no hour until the contract is set

Fixed. A total is also paid if the fleet has only ever had one region. With several, the books do not say what each sold, so pay is null until their shares are declared, and `pay` says so (`pay.TestAnHourOfSeveralRegionsWithOnlyATotalHasNoPay`, `cli.TestPayAndAvailabilitySayWhatIsEstimatedOrUnknown`).

No figure is wrong there, and nothing is lost. For a declaration of only a total no fix exists: 600 and 400 kW give the same declaration as 400 and 600, and other pay for the same floors.
The first release's hours are different, since its audit log has each contract's shares in a sentence. `pay` points there, and prints the declaration for each run of unknown hours, with the figures left blank (`cli.TestPayGivesTheDeclarationThatItsUnknownHoursNeed`). Those hours are paid once that is run, which is the mend that was asked for.

The cluster does not declare them itself, since the log cannot vouch for them. An entry has only its leader's wall clock, and a change that keeps the total left nothing in the books to date it by. A restore drops entries without saying what they were.
So a share that moved at noon, and one that moved at one o'clock under a clock that was an hour slow, can leave the same log and the same totals. Only the operator knows which it was, and a declaration is that word.
Where the clocks were right, `pay` could fill in the blanks as a suggestion. That would save typing, and change no answer. It was not built.

- **Found by** a tester of the operator's tools.
- **Symptom.** No later hour had `sold_wh` or `payable_wh`. Setting the contract did not mend the hours between.
- **Cause.** The upgrade left the last sale without `Shares`, though the schedule has them, and `pay` calls such a sale unknown.
- **Fix.** `Inherit` records the schedule again, with its blocks, from the earliest time at which it is known to have been in force. So a cluster that has run format 2 without setting its contract gets those hours back too.
- **What stays unknown.** Format 1 recorded only the fleet's total, so shares may have moved between regions before that time. If the contract was set under format 2, the earlier schedule is gone. Those hours stay empty, and no longer blank the month ([B781](B781-one-unknown-hour-blanked-the-month.md)).
- **Test.** `fleet.TestTheStandingSaleHasItsRegionsAfterAnUpgrade`.
- **Cost.** One more sale in the books.
- **Attacked.** On real processes, shares were moved between regions under the first release, with the same total. After both commits the next hour had the new shares, and the hour of the change stayed unknown.
- **Test of one region.** `pay.TestAnHourIsPaidThoughOnlyTheFleetsTotalWasRecorded`.
