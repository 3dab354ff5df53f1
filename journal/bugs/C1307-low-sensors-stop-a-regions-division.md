# C1307: low sensors stop a split region's division for good

Fixed.

- **Found by** a tester of the core, on five real nodes with 1,100 simulated homes, in two runs of two.
- **Symptom.** The envelope allowed FCR-D, and the region sold `static`. In about 2% of its first shard's homes the sensor read between 49.8 and 49.9 Hz for good. The region split, gained 500 sound homes, and was sold 1.4 MW of the 1.96 MW on offer.
  The new shard kept a part of 0, and the region stayed at 76% until the run ended, 130 s later. Status said that it had power to spare, and that there was nothing to do. With no FCR-D in the envelope, the same homes armed 101% in 15 s.
- **Cause.** Such a home is always in a `shallow` activation, which `Ledger.checkResponseClaim` never takes for false. So `Totals.Frozen` counts it for good. `dueParts` calls a region calm only while at most 1% of every shard's homes are responding, and `Parts.shed` waits for that. A shard with no part has no cover, so it cannot borrow either.
- **By reading,** one such home is enough in a shard of under 100, as a young one is, and it holds up the region's other shards too. That breaks promise 8. [O1308](O1308-a-home-with-a-low-sensor-never-moves.md) has the same root.
- **Fix.** A home counts as responding only if it claims a dip in its shard's band, which evidence of calm can belie.
- **Test.** `shard.TestAHomeWhoseSensorReadsALittleLowHoldsUpNoMoveOrDivision`, which failed before.
- **Cost.** In a dip that is too shallow for a region's product, its homes are no longer shown as responding. They were not.
- **Attacked.** Its script and control pass on the fixed programs. The new shard had its part, and the region was 101% armed, 10 s after the sale.
