# B1022: a decimal comma with no quotes was read as two cells

Fixed, by 19fd2103.

- **Found by** a tester of the clients and connectors, on real processes, at 1b2866d4.
- **Symptom.** In a comma-separated file whose last column was empty, `north,1,5,` booked 1 MW. A recording of `49,98,` and `50,01,` made an event with a nadir of 49 Hz. With the last cell filled in, both were refused.
- **Cause.** `header.pick` forgave blank cells beyond the header, so the decimals landed in a column that is ignored.
- **Run again.** After that commit, the same steps on real processes did not show it.
- **Fix and cost.** A row with a spare cell is refused if two of its cells could be one number. So a file with a comma at each row's end, and two whole numbers side by side, is now refused too. It brought [B1035](B1035-a-date-and-an-hour-pass-for-a-split-number.md). A row with just the header's number of cells cannot be told from a sound one.
