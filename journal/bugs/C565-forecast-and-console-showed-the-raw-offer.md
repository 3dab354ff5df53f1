# C565: `forecast` and the console showed an offer that could not be sold

Fixed.

- **Found by** the author of the fix of [C239](C239-relays-that-rise-together-in-a-cut.md), by reading.
- **Symptom.** Both showed `offered_w`, though a sale of that much was refused, or left short.
- **Cause.** Neither had been told of `unsellable_w`.
- **Fix.** Both leave it out. Hours that an earlier release recorded have the raw offer, and leave the forecast after 28 days.
- **Test.** `reserve.TestAForecastGoesByWhatCouldBeSold`. The console's part has none.
