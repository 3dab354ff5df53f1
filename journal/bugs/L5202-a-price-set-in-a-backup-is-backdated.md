# L5202: a price that is set during a backup is backdated

- **Status.** Mended
- **Found by** a tester of the operator's tools, just after format 5 was opened, on five real nodes with no fault.
- **Symptom.** A region had earned 25.26 EUR. Its price and the cut were changed while a backup was being downloaded. Once that backup was restored, the time before it was paid at the new price, which gave 0.00 EUR. It showed in 2 runs of 2. With the change just before the backup, the revenue was kept.
  Booking tomorrow's block does it too. A block that had ended, and differed from the standing contract only in its price, was lost: 122.53 EUR became 25.30, and a second run was alike.
- **Promise.** A backup restores all that was confirmed before it, and a past sale goes on earning the same.
- **Steps.**
  1. Arm 20 batteries for 0.02 MW, and set `prices: {north: 100000 EUR}` and `cut_percent: 10`. Enrol 30,000 idle devices, so that a backup has 7 MB. Wait 45 s.
  2. Run `prearm backup` through a proxy that passes 4 Mbit/s. Once 60 kB have passed, set `prices: {north: 1 EUR}` and `cut_percent: 90`.
  3. Note the revenue in `prearm pay`.
  4. Restore the backup by the guide. Set the contract again, declare only the time since the backup began, and run `prearm pay`.

  For the block, book one of 20 s with the standing share and a higher price in step 1, and one for tomorrow in step 2.
- **Cause.** A backup copies the fleet group first and the fleet config last. `State.adopt` gives the ledger the newer schedule as of `Rollout.Since`, or the ledger's last entry if that is later. `Contract.Equal` heeds no price and no cut, so those begin no rollout. The new schedule then counts from the last change of the contract, which may be months before the backup, and the blocks that it no longer has count as dropped then. That time is not marked as forgotten. By reading, a loss in the fleet group that adopts a newer config does the same.
- **Fix.** `State.adopt` dates the newer schedule no earlier than the log's last whole entry. From there on the time is forgotten, and says so.
- **Test.** `fleet.TestAPriceThatIsSetDuringABackupIsNotBackdated`.
- **Cost.** None. A backup of format 4 is first restored by the bridge, which has the old rule.
