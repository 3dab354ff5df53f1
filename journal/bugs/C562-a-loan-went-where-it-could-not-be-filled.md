# C562: a loan went to a region that could fill only part of it

Fixed.

- **Found by** a tester of the fix of [C239](C239-relays-that-rise-together-in-a-cut.md), which caused it.
- **Symptom.** A region was cut off. Half of its share went to one that had only slow cars to spare, though a third could have filled all of it. The fleet stayed at 95 to 97%, and now has 99.7%.
- **Cause.** Spare cover went by raw offers.
- **Fix.** A summary says how much of its cover is poor, and a lender uses that last. It is still used, or a fleet of heaters alone would hand nothing over.
- **Test.** `shard.TestALoanGoesFirstWhereItCanBeFilled`.
- **What is left** is in [C563](C563-a-short-region-lends-nothing.md).
