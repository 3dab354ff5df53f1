# H419: the map `sunspec-124` refuses an inverter that has models in floating point

Open. No time yet.

- **Found by** a tester of outside equipment and rules.
- **Symptom.** An inverter with models 124 and 113 was refused, with a clear reason. The manual says that the map fits any with model 124.
- **Cause,** as read. The map names only models 101 to 103, and no map can read a float.
- **Test.** `regmap.TestTheMapOfModel124ReadsAnInverterThatHasFloats` is expected to fail.
