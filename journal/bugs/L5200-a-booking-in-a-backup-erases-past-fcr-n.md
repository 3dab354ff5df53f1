# L5200: a booking during a backup erases the FCR-N sales that had ended

- **Status.** Mended
- **Found by** a tester of the operator's tools, just after format 5 was opened, on five real nodes with no fault.
- **Symptom.** A sale of FCR-N had ended, and had earned 158.87 EUR. Tomorrow's sale was booked while a backup was being downloaded. Once that backup was restored, `prearm pay` had no line for FCR-N, and no caveat about it. No command declares a past sale of FCR-N. It showed in 2 runs of 2. With the booking just before the backup, the revenue was kept.
- **Promise.** A backup restores all that was confirmed before it, and a past sale goes on earning the same.
- **Steps.**
  1. Widen the envelope to `nordic-fcr-n`, run 30 shared batteries, and book a priced sale of 36 s. Enrol 30,000 idle devices, so that a backup has 7 MB.
  2. When the sale has ended, note its revenue in `prearm pay`.
  3. Run `prearm backup` through a proxy that passes 4 Mbit/s. A long history makes a backup as slow with no proxy.
  4. Once 60 kB have passed, book any sale of FCR-N with `prearm contract book`.
  5. Restore the backup by the guide, and run `prearm pay`.
- **Cause.** `Node.writeContents` copies the fleet group first and the fleet config last. An ended sale stays in `Config.Continuous` until the next booking, when `keepContinuous` moves it to the almanac. So the backup has the almanac from before that move and the config from after it, and `State.adopt` drops the older config, which had the only copy. All that was sold since the booking before is at stake, which is a day for a fleet that books daily. By reading, a loss in the fleet group that adopts a newer config does the same.
- **Fix.** `State.adopt` files what the older config had sold and the newer has dropped, as far as the log is whole. The rest lies in the forgotten time, and is declared with it.
  [O6](O6-export-during-a-backup.md), [L5201](L5201-an-export-in-a-backup-loses-homes-energy.md) and [L5202](L5202-a-price-set-in-a-backup-is-backdated.md) have the same root. A backup that ended with a second copy of the fleet group would need no such repairs, but its statements could then be ahead of its shards.
- **Test.** `fleet.TestABookingDuringABackupLeavesItThePastContinuousSales`.
- **Cost.** None. A backup of format 4 is first restored by the bridge, which has the old rule.
