# C402: plans of 30 s were reported as armed for 30 minutes

Fixed.

- **Found by** a tester of the reserve, on real nodes.
- **Symptom.** A cut-off region changed from `nordic-ffr` to `gb-static-ffr`. At once 101 kW were reported as armed for it. A dip got 1.4 kW after two minutes.
- **Cause.** The floor asked only whether a plan had the product's rules. So it also counted short plans for a longer `sustain_s`, and loads for a product of batteries alone.
- **Fix.** [Endurance is part of those rules](C412-endurance-was-no-part-of-a-product.md). The floor also demands the sustain time that is sold, of both plans that a home may hold, and a kind of home that may serve. Other plans go to `armed_earlier_w`.
  `Summary.FloorUnder` asks the same of a shard that has yet to hear of the change. A plan with a longer sustain time is acknowledged at once.
- **Test.** `shard.TestOnlyPlansThatMeetTheTermsAreReportedAsArmed`.
- **Cost.** After `sustain_s` is raised, `armed_w` and availability begin from nothing, and are whole again once every home has checked in.
