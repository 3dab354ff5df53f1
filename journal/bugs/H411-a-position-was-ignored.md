# H411: a row's position was ignored, and its whole day booked

Fixed.

- **Found by** a tester of outside formats, on real processes.
- **Symptom.** Each row had the market day's start and end, and a position. One hour had been won, and 24 were booked.
- **Cause.** The reader took the first way of naming a period that it found, and dropped the other cells. It also dropped a `to` beside an hour, and any column that it did not know, such as a unit of kW or a status of rejected.
- **Fix.** In `rowTimes.period` each cell either helps to fix the period or must agree with it. `resolution` and `time_zone` are read. An unknown column is refused if its heading or a cell looks like a time, an amount, a unit, a status or a product.
  A recording is likewise refused if it has a column of zones or milliseconds, or a heading such as `Time (UTC)` that `--zone` contradicts.
- **What lost.** To refuse every unknown column. That alone is sure, but nearly every market's file has prices and references, and would need editing each day. So a column of bare numbers under a heading in another language is still only listed as ignored.
- **Test.** `cli.TestEachCellOfAResultIsUsedOrRefused`, `cli.TestARecordingIsReadAsItIsPublishedOrItsFaultNamed`.
- **Cost.** A harmless column that looks telling must be removed.

**Attacked** with headings that look like a price or a reference. Four were ignored, and the wrong sale was booked: [B610](B610-a-period-column-was-taken-for-a-price.md).
