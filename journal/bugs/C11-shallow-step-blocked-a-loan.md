# One home's shallow step kept a region from lending

- **Status.** Mended.
- **Found by.** The review of 4872d94.
- **Symptom.** Under droop, one home of 7 kW kept 187 kW from being lent.
- **Cause.** A lender keeps enough for the slope of its steepest step. A load whose raise was refused kept its curve whole, and so was never moved deeper.
- **Fix.** The raise is still refused, but the step moves down like any other. A home that missed its last plan does not wait its turn to be cut.
- **Tests.** `shard.TestAHomeKeepsNoShallowStepInARegionThatLends` fails on the old code.
- **Run again.** That is the review's case, which passes.
- **Cost.** None known.
- **Attacked.** Only the review's case, which passes at 10da2df.
