# C1021: a touch of 49.9 Hz uses up FCR-D's 20 minutes

Open.

- **Found by** a tester of the clients and connectors, on real processes, at 1b2866d4.
- **Symptom.** Under `nordic-fcr-d-up`, frequency touched 49.89 Hz for 2 s, and then rested at 49.93 Hz for 22 minutes. The batteries had given 368 J. Nothing was armed by then, as was reported, and a dip to 49.5 Hz got 0 W of 8,000. The statement had a pay factor of 1. With no touch the dip got 8,160 W.
- **Cause.** A line's response lasts until its release at 49.95 Hz, though it asks for 0 W. `sustainEnd` counts from the first crossing, and `followOwnDip` allows no other response meanwhile. The score's `Product.ages` has the same rule. [H431](H431-one-response-under-49.95-hz.md) was this for FFR.
- **Test.** None yet.
