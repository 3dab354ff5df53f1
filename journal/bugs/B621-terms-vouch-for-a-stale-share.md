# B621: after a restore, a file that names no share vouches for a stale one

Fixed.

- **Found by** a tester of [K20's fix](K20-a-booking-vouches-for-a-stale-share.md), on real processes.
- **Symptom.** 30 kW were sold after a backup of 60 kW. After the restore, `prearm contract set` was given only `fallback_percent: 5`. A dip was then stated against 60 kW, as known, and closed with a pay factor of 0.
- **Cause.** The command fills in what the file leaves out, so the cluster cannot tell that from setting the same shares again.
- **Fix.** `prearm contract set` sends `Prearm-Partial` if it would keep anything of the sale that its file does not give: a share, the product, a region's own product, the lease or the sustain time.
  Such a change is treated as one of blocks: it may repeat a forgotten one, and vouches for nothing else. It is a header because released nodes refuse unknown fields.
- **What the first fix missed.** It looked only at the shares.
- **Not chosen.** Ignoring every change of terms alone: the lease may be all that was forgotten.
- **Tests.** `fleet.TestAChangeOfTermsAloneVouchesForNoRestoredShare` and `cli.TestAFileVouchesForTheContractOnlyIfItGivesAllThatIsSold`.
- **Cost.** The contract stays assumed until one file gives all of it, as one from `contract show` does. A released command line sends no header, and vouches for all of it.
- **Attacked.** On real nodes, a dip after a file of shares alone was `assumed`, and one after a whole file was not.
