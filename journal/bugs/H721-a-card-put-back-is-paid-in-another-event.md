# H721: a report on a card that is put back is paid in another event

Fixed.

- **Found by** a tester of homes and clients, on real processes.
- **Symptom.** A home started with no network, and answered a dip. It answered a second on a spare card, on line, and was switched off in a third. Its first card was then put back. It had given 1,990, 24,233 and 0 J, and its records said `missing`, 24,149 J and 1,985 J. With no third dip, the first record was still `missing`. With one card all were right.
- **Cause.** `settlement.withoutCopies` takes the order in which boots were saved for the order in which they happened. `keepDatesInOrder` then cuts the true event out of the undated report's span.
- **Fix.** Two boots' reports bound each other only if one disk can have held both: the second has the higher number, and its boot knew of every time that the first shows to have passed.
  Two undated reports that one boot found on its disk are in order too. Any others are placed apart (`Placer.cameAfter`).
- **Tests.** `settlement.TestAReportOnACardThatIsPutBackStaysOutOfALaterEvent` and `TestBootsAreInOrderOnlyIfOneDiskCanHaveHeldBoth` fail without it.
- **Run again.** The first and third records say `unplaced`, since the dips are alike and nothing shows which the card saw. The control is unchanged.
- **Cost.** An undated report from a blank or old card gets no order from the boots before it, so it is `unplaced` among like dips that the home has not otherwise reported. So is one from a device that keeps no time on disk. See [B1233](B1233-a-blank-cards-report-is-unplaced.md).
- **Not chosen.** To go by the numbers alone. A statement reads only the dated reports near its event, so it may not see the one whose number was used twice.
- **Attacked** on real processes, with a card that could not be read for two starts, and was then put back and started offline. All five events were paid once, with the right energy.
