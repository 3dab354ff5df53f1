# H419: the map `sunspec-124` refuses an inverter that has models in floating point

Fixed.

- **Found by** a tester of outside equipment and rules.
- **Symptom.** An inverter with models 124 and 113 was refused, with a clear reason. The manual says that the map fits any with model 124.
- **Cause.** The map named only models 101 to 103. Their twins in floating point, 111 to 113, have other offsets, and a register could have only one.
- **Fix.** A register may name another, with `or`, which is read if the inverter has none of its models. The map does so for power and frequency. It keeps its digest, so no home is probed again.
- **Test.** `regmap.TestTheMapOfModel124ReadsAnInverterThatHasFloats`.
