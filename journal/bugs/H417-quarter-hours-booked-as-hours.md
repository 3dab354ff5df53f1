# H417: quarter hours were booked as hours

Fixed.

- **Found by** a tester of outside formats, on real processes.
- **Symptom.** Positions 9 to 16 at `PT15M` were booked as 08:00 to 16:00, and not as 02:00 to 04:00. An hour of `13.00` was booked from 12:00.
- **Cause.** `position` was another name for `hour`, and `resolution` was not read. An hour was any decimal number that was whole.
- **Fix.** A position counts steps of the resolution. `13.00` is refused, since Nordic clocks and spreadsheets' numbers are both written so. The design is under [H411](H411-a-position-was-ignored.md).
- **Test.** `cli.TestEachCellOfAResultIsUsedOrRefused`.
- **Cost.** None. A position with no resolution is still an hour.
