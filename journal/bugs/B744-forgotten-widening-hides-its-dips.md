# B744: dips under a forgotten widening become no event

Open. It still shows at 98785e8f.

- **Found by** a tester of the operator's tools, on real processes, at d134ffbf.
- **Symptom.** FCR-D was allowed and sold after the backup, and a dip to 49.83 Hz was an event of 149 kJ. After the restore the envelope was widened again, the sale declared and the recording imported, with `--replace` too. There was no event, and all 100 reports were strays.
- **Cause.** `State.widen` changes the band only from that moment on, and a declaration does not widen the band of its period.
- **Test.** None yet.
