# O164: a restore by a fast clock outranks later ones

- **Status.** Open.
- **Found by** a reader of the code. The test confirms the serials; it was not played with homes.
- **Symptom.** A restore is made on a machine whose clock is a day fast. An hour later a backup from before it is restored, by a true clock. Its directory has a lower serial, so homes refuse it, as in [O5](O5-superseded-restore.md). To restore again does not help until the day has passed.
  A declared theft takes its serial from that clock too.
- **Cause.** The serial must be above all that were signed since the backup. The backup does not know those, so the time stands in for them.
- **Why it stays.** By reasoning only; nothing was built. A restore runs off line, with no second clock, and a backup of any age is valid, so a fast clock cannot be refused.
  The authority's file could keep its last serial. But a restore writes a new file, a theft writes none, and two restores from one file must still be put in order by a clock.
- **Test.** `bootstrap.TestARestoreDisplacesOneThatWasMadeByAFastClock` is expected to fail.
- **Way round.** Check the clock first, as the guide now says. Otherwise restore with the clock set as far ahead again.
