# B621: after a restore, a file that names no share vouches for a stale one

Open.

- **Found by** a tester of [K20's fix](K20-a-booking-vouches-for-a-stale-share.md), on real processes.
- **Symptom.** 30 kW were sold after a backup of 60 kW. After the restore, `prearm contract set` was given only `fallback_percent: 5`. A dip was then stated against 60 kW, as known, and closed with a pay factor of 0.
- **Cause.** The command fills in what the file leaves out, so the cluster cannot tell that from setting the same shares again.
- **Not attempted.** The request would have to say which shares were named. Ignoring every change of terms alone would not do: the lease may be all that was forgotten.
- **Test.** `fleet.TestAChangeOfTermsAloneVouchesForNoRestoredShare`, marked as a known bug.
