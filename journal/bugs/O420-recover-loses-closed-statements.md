# O420: `recover` lost closed statements' files

Fixed.

- **Found by.** A developer who was preparing format 3.
- **Symptom.** `recover` was given three folders of an older format, and an empty one of the newer. It said that nothing was lost, and a closed statement could never be downloaded again.
- **Cause.** One newer folder had the newer program do the recovery. That converts the state, but only the bridge can store the statements' files first.
- **Fix.** A folder with no fleet config has no say in the format, and is not passed to the bridge. If folders truly are from both sides of the switch, and none has the stored files, `recover` refuses before it writes anything. The second bridge does the same for format 1.
- **Tried first.** A warning after the recovery. The files were lost all the same, below a line that said that nothing was.
- **Cost.** In that case the operator must choose between the files and the newer folders' reports. The old rules cannot read the newer shards, so no recovery has both.
- **Test.** `scripts/upgrade recover`.
- **Attacked.** Two real folders of format 1 were recovered beside a whole or a seatless one of format 2 or 3. In all six cases the closed statement was the same, or `recover` refused.
