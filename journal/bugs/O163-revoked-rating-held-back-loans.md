# O163: a revoked device's rating stopped other regions covering for its own

- **Status.** Mended.
- **Found by** a tester of the operator's tools, on real processes.
- **Symptom.** A device of 1 MW was enrolled, never heard, and disowned. When its region was later cut off, it lent 3 kW where it would have lent 135 kW, and 85% of the contract was armed. Nothing undid that.
  The same rating let a region pass its limit when static turned to droop in a dip: up to 125% was in force, which breaks promise 5.
- **Cause.** A lender keeps room for two of its largest homes, and a region may be one rating over. The largest rating never fell.
- **Fix.** A revoked device's rating stops counting once it can hold no plan and no response: at once if it was disowned or never heard, and otherwise a lease and the sustain time later at most.
- **Test.** `shard.TestARevokedDevicesRatingHoldsBackNoLoan` fails without the fix.
- **Run again.** The tester's script, once, on real processes: 135 kW were lent, and at least 97% was armed. In the change to droop, once, that region had 104.9% at most, and every promise was kept.
- **Cost.** A count of each rating, in memory. Snapshots are as they were. While such a device is enrolled, its rating counts as before.
- **Attacked.** Only by reading, for a replica that is restored from a snapshot and so might count another rating. Nothing was found.
