# B744: dips under a forgotten widening become no event

Fixed.

- **Found by** a tester of the operator's tools, on real processes, at d134ffbf.
- **Symptom.** FCR-D was allowed and sold after the backup, and a dip to 49.83 Hz was an event of 149 kJ. After the restore the envelope was widened again, the sale declared and the recording imported, with `--replace` too. There was no event, and all 100 reports were strays.
- **Cause.** `State.widen` changes the band only from that moment on, and a declaration does not widen the band of its period.
- **Fix.** A watch takes in the reach of each product that is sold under it, so a declaration widens the band of its own period. Samples that were dropped as calm under the narrow band would then contradict a true recording, so `Meter.doubtCalm` makes holes of them.
- **Not chosen.** Backdating a repeated widening to the backup: nothing says when the first was made, and each shallow dip before it would be an event with every record missing.
- **Test.** `fleet.TestADeclaredProductWidensTheBandOfItsTime`, with the import before and after the declaration.
- **Cost.** A recording that was imported first must be imported again. A band does not narrow if the declaration is corrected.
