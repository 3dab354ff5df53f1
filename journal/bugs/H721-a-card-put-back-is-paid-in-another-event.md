# H721: a report on a card that is put back is paid in another event

Open.

- **Found by** a tester of homes and clients, on real processes.
- **Symptom.** A home started with no network, and answered a dip. It answered a second on a spare card, on line, and was switched off in a third. Its first card was then put back. It had given 1,990, 24,233 and 0 J, and its records said `missing`, 24,149 J and 1,985 J. With no third dip, the first record was still `missing`. With one card all were right.
- **Cause.** `settlement.withoutCopies` takes the order in which boots were saved for the order in which they happened. `keepDatesInOrder` then cuts the true event out of the undated report's span.
- **Marked test.** `settlement.TestAReportOnACardThatIsPutBackStaysOutOfALaterEvent` shows it.
