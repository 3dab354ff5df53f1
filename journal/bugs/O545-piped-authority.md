# O545: an older backup did not restore with the authority from a pipe

Fixed.

- **Found** by a tester of the operator's tools.
- **Symptom.** `restore --authority /dev/stdin` failed with "EOF", but only for a release's backup.
- **Cause.** It takes the authority to learn a backup's format. The bridge then read the drained pipe again. So it was with `restore-node --ticket`, and with `node --identity`, which is read again at the switch.
- **Fix.** Those three flags copy a pipe into a file in memory, which the next program inherits and is pointed at. No key reaches a disk. This is only on Linux, for which the bridges are shipped.
- **Test.** `scripts/upgrade wide` gives all three through pipes, and the authority through both bridges.
- **Cost.** None.
