# A failover made a dip seem short

- **Status.** Mended.
- **Found by.** The review of 4872d94.
- **Symptom.** Any of 310 kW might still be off, and the ceiling counted 135 kW.
- **Cause.** A dip is measured from the last calm on the slow clock, which stands still while a shard has no leader. A dip that had outlasted the sustain time seemed not to have, so loads were expected back in their slots.
- **Fix.** At each change of leader the last calm is dated back by the time that the slow clock missed, or by a whole sustain time if nothing bounds that (`Ledger.ageCalm`).
- **Tests.** `shard.TestAFailoverDoesNotMakeADipSeemShort` fails on the old code.
- **Run again.** The review's case passes. Hand-over schedule 4100031 is kept, and passes under orders 1 to 3.
- **Cost.** After a failover in a dip, silent homes' responses may stay in the ceiling for up to 45 s longer.
- **Attacked.** The review's case passes at 10da2df. The change was read, and nothing was found. No new case was tried.
