# H426: under a short product, old agents refused every plan

Fixed.

- **Found by** a tester of the homes, with the first release's agent.
- **Symptom.** Once `nordic-ffr` was sold, the old agent kept its static plan for the whole lease, so the new product was armed after 120 s and not 5 s. It then stayed on its fallback, and its region was called cut off.
- **Cause.** Its plans of no share had the product's sustain time, 30 s. That is outside the envelope of a home that takes no widening, so it had to refuse them. A sustain time over its longest would have done the same.
- **Fix.** A shard is told the nearest sustain time that the founding envelope allows, and gives that to any home which lacks the widening. Mending the device would not have helped: such homes are the ones that are not upgraded.
- **Test.** `shard.TestAHomeThatLacksAWideningGetsPlansThatItCanTake`.
- **Cost.** An assignment has one more field.

## Attacked

A home that has an earlier widening was treated as one with none: [C560](C560-a-second-widening-disarmed-the-fleet.md).
