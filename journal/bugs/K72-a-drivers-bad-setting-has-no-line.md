# K72: a driver's bad setting is refused with no line

Fixed.

- **Found by** a developer, in [trying the new rows](../trying-the-new-rows.md).
- **Symptom.** The error for a bad `parity` or `url` named the key and the value, but no line.
- **Cause.** A driver checked its settings only when the equipment was opened, after the file's text was gone.
- **Fix.** The drivers of the equipment and the sensor also check them as the file is read. A key that is missing from the top of a file has no line to name.
- **Cost.** A command that reads the file, and opens nothing, refuses such a setting too.
- **Test.** `agent.TestAValueOutOfRangeIsRefusedWithItsLine`.
