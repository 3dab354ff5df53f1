# O722: telemetry drops power that is still delivered after a change of contract

Fixed.

- **Found by** a tester of homes and clients, on real processes.
- **Symptom.** A region's share was cut from 12 to 4 kW in a dip. Its homes went on giving 12,240 W. Of 40 readings of telemetry, 38 were over 20% out, and marked valid. The lowest was 4,040 W. After a change of product they were 0 to 360 W. `GET /v1/response` has the same estimate. With no change all were right.
- **Cause.** `reserve.estimate` scales a sample up to the floor, which leaves out responses whose plans have been cut. `Shard.sample` also skips homes with no floor. `reserve.Telemetry` puts the estimate in place of the homes' measured sum, which was right.
- **Fix.** Each home's reading says how much of its power comes from a response that its plan no longer covers. That is summed as measured, and only the rest is sampled and scaled.
- **Cost.** Four bytes for each home, and one division in a check-in from such a home.
- **Test.** `virtual.TestTheOperatorSeesResponsesThatOutlastTheirPlans` was 50% out without the fix.
- **Attacked.** On real processes, in a dip: a share cut to 0 beside another region, a change of product, and a cut under FCR-D. The power was right while the frequency stood still. When it moved, the age was wrong: [O830](O830-telemetry-gave-too-small-an-age-after-a-cut.md).
