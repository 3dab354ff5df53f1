# B409: a price was booked as the volume

Fixed.

- **Found by** a tester of an aggregator's month, on real processes.
- **Symptom.** Under `Volume,€/MW`, 2.75 MW were booked where 0.4 had been won. A file with both `MW` and `€/MW` was refused as repeating a column.
- **Cause.** Headings were compared by their letters and digits alone.
- **Fix.** A sign of money, a percentage and a leading "per" are part of a heading, in every CSV file. A sign that the file's encoding has lost, as in `?/MW`, counts too.
  Another misread number was found by looking for the like. A volume of `"1,200"` was 1.2 MW even among decimal points, and is now refused unless the file shows that mark to be its decimal one.
- **Test.** `cli.TestOnlyAVolumeIsBookedAsOne`.
- **Cost.** A file with semicolons, whose only fractions are like `1.500`, is refused until one has another number of decimals.
