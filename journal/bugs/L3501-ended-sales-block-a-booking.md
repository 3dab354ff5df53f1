# L3501: ended sales of FCR-N block the next booking

- **Status.** Open
- **Found by** a tester of the limits, on five real nodes of 0.3.0, in two runs of two.
- **Symptom.** In 30 regions, book a week of quarter-hours, and let them end. The next week's 20,160 are refused as "over 38400 continuous sales". Booking any one row clears it.
- **Cause.** Ended sales are filed only after a booking has succeeded, and `ContinuousSales.Book` counts them.
- **Proposed fix.** Count only the sales that have yet to end, or file the others first.
- **Test.** Marked as expected to fail: `fleet.TestSalesThatHaveEndedBlockNoBooking`.
