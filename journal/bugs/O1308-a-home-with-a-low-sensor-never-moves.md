# O1308: a home with a low sensor never finishes its move

Fixed.

- **Found by** a tester of the core, on five real nodes with 400 simulated homes, in two runs of two.
- **Symptom.** The envelope allowed FCR-D, and a `static` region with no share was emptied by a move. Eight homes, whose sensors read between 49.8 and 49.9 Hz, were still `responding` and on their way four leases later. They had no share. The region could not be retired. With no FCR-D in the envelope, all moved.
- **Cause.** `Shard.holdsNothing` waits until a home is in no activation, or `Ledger.Belied` says that its dip is false. That needs `inDip`, which a `shallow` activation never is. [C1307](C1307-low-sensors-stop-a-regions-division.md) has the same root.
- **Fix.** Only a claim of a dip in its shard's band keeps a home that holds nothing from moving.
- **Test.** `shard.TestAHomeWhoseSensorReadsALittleLowHoldsUpNoMoveOrDivision`, which failed before.
- **Cost.** A home can move in a dip that is too shallow for its old region's product.
- **Attacked.** Its script and control pass on the fixed programs. All 400 homes moved, and the region was retired.
