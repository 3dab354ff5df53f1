# B621: after a restore, a file that names no share vouches for a stale one

Fixed.

- **Found by** a tester of [K20's fix](K20-a-booking-vouches-for-a-stale-share.md), on real processes.
- **Symptom.** 30 kW were sold after a backup of 60 kW. After the restore, `prearm contract set` was given only `fallback_percent: 5`. A dip was then stated against 60 kW, as known, and closed with a pay factor of 0.
- **Cause.** The command fills in what the file leaves out, so the cluster cannot tell that from setting the same shares again.
- **Fix.** `prearm contract set` sends `Prearm-Partial` if its file leaves out any share. Such a change is treated as one of blocks: it may repeat a forgotten one, and vouches for nothing else. It is a header because released nodes refuse unknown fields.
- **Not chosen.** Ignoring every change of terms alone: the lease may be all that was forgotten.
- **Test.** `fleet.TestAChangeOfTermsAloneVouchesForNoRestoredShare` and `cli.TestAFileVouchesForTheSharesOnlyIfItGivesThemAll`.
- **Cost.** The contract stays assumed until one file gives every share. Such a file still vouches for a product or a sustain time that it leaves out, and a released command line for all of it.
- **Marked test.** `cli.TestAFileVouchesForNoProductThatItLeavesOut` shows what is left.
