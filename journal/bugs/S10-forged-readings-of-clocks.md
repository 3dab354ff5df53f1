# A stolen meter token's readings of the clocks could not be undone

- **Status.** Mended in part: see [what is still open](#still-open). A dip that the token invents is [withdrawn if the homes deny it](../placing-index.md#homes-deny-a-dip). That reaches into old gaps too, since the fleet group records the homes' calm (`apiserver.TestAStolenMeterTokenInventsNoEventInAnOldGap`).
- **A dip while most homes are unheard: no fix exists.** A true dip in which the homes were dark, and an invented one in the same dark, give the cluster the same samples and no reports. The statement says `unwitnessed`, and has no pay factor
  until homes report it or an operator imports it (`apiserver.TestADipThatOnlyAMetersTokenTellsOfHasNoPayFactor`). So does one in the last minute before the calm was broken or its leader changed, or before the last 4,096 calms.
- **A hidden dip: no fix exists.** The thief posts calm first, so no sample of the dip is anywhere, and a score needs them. An honest meter beside a dip that only the homes' part of the grid had gives the same inputs.
  The reports are listed as `no_event`, they hold up any export, and a true recording is refused with the way to replace the trace (`apiserver.TestTheReportsOfADipThatAMetersTokenHidAreListed`).
  `prearm pay` at first said nothing, since the month reads no reports. The command now asks for the month's strays, and names the minute with most that fit no event (`cli.TestPaySaysThatHomesReportedADipWhichIsNoEvent`, against a stand-in).
  That reads every report, so it gives up after 10 s, and says that it does not know. We expect that in a large fleet's busy month, but have not timed it.
  The API's month, the hours' file and the console say it too (`apiserver.TestTheMonthSaysThatHomesReportedADipWhichIsNoEvent`). The console asks every minute, so they cannot read every report.
  They search only the times that neither an event nor the homes' recorded calm accounts for. A meter's token can forge no calm, and in an ordinary month those times are a few changes of leader and near misses.
  The search gives up after 2 s, and the month then says `missed_dips_unknown`. It was not timed in a large fleet. A dip within 150 s of an event is left to the command, which still reads everything.
  The pay factor stays a figure, with a caveat: three homes can make such a finding, and must not be able to hold up everyone's pay (promise 8).
- **Found by** the review of 4872d94.
- **Symptom.** Forged readings turned a past event's records to `missing`, and the guide's steps left them so.
- **Cause.** A reading names the time that it is of, and stays when samples are replaced. That is right for a meter whose wall clock was wrong, so a plain replacement cannot drop it.
- **Fix.** Each tie notes when it was posted. A replacement with `--forged` forgets those that were posted in its period, and the guide says to use it.
- **Tests.** `apiserver.TestAStolenMeterTokensReadingsCanBeUndone`. It first shows that the forgery spoils the statement. The flag did not exist before.
- **Run again.** That test is the review's forgery, with the guide's new step.
- **Cost.** The API and the fleet group's format gain a field. True readings from the time of the theft go too, so that time is dated by the readings on each side.
- **What failed.** Posting a reading is still not audited, since a live meter does it all day. A thief who posts over 16,000 ties can push out true ones that are near no open event, which makes dates wider but never wrong.
- **Attacked.** By test. Such a flood also pushed out the ties of open events, for good. Those now have half of the room, in the order that they were posted (`settlement.TestAFloodOfForgedTiesLeavesThoseOfAnOpenEvent`).
  The review's own test still fails, since it does not give `--forged`.
- **Attacked again.** The second fix, in 54c747b, was only read, by another tester. That found nothing.
- **The invented dip** has the tests `apiserver.TestAStolenMeterTokenInventsNoEvent` and `TestAMetersDipStandsUnlessTheHomesDenyIt`.

## Still open

An hour whose dip a stolen token hid is paid as if it had none. It could be left undecided. `apiserver.TestAnHourWhoseDipWasHiddenIsNotPaidAsCalm` shows it, and is marked as expected to fail.
