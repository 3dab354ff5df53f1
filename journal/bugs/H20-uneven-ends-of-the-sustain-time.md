# H20: load comes back a little too fast after the sustain time

- **Status.** Open. No fix has been tried yet.
- **Symptom.** Held to the promised 2.5% of the contract a second, `TestScenarios/just-outlasted` passed at 2.46% and failed at 2.51%, with 12,000 homes. It had always allowed 3%.
- **Cause.** A response that outlasts the sustain time ends at a moment that the home's id fixes. A perfect ramp from 105% is 2.33% a second, and chance adds to that. A shard evens out restore slots, but not these moments.
- **Test.** `virtual.TestLoadComesBackNoFasterThanPromisedAfterTheSustainTime` is expected to fail. It has 400 homes, so that it does so every time.
- **What is left to try.** Let the shard choose between two moments, as it does between two slots. [That gives a thief more to aim with](../restoring.md#a-dip-that-ends-near-the-sustain-time).
