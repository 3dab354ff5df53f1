# B1035: a date and an hour pass for a split number

Fixed.

- **Found by** a tester of the fix to [B1022](B1022-a-bare-decimal-comma-is-read-as-two-cells.md), on five real nodes, at a03567bc. That fix brought it.
- **Symptom.** `prearm contract book` refused the row `2027-01-12,13,north,0.002,` for its number of fields. It was booked without the last comma, and by the programs from before that fix. Nothing is misread.
- **Cause.** `splitNumber` matches the date's last digit and the hour. It does not ask that the first of the two cells be a whole number.
- **Fix.** The first cell must be a whole number, or end in a time with seconds. It costs nothing.
- **Test.** A new row in `cli/csvinput_test.go`.
