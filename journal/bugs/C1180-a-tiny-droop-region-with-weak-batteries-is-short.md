# C1180: a tiny droop region with weak batteries is often short

Open.

- **Found by** the second reader of [C770](C770-switched-loads-lose-pay-under-droop.md)'s checks, in the shard's simulated world. It was not tried on real processes.
- **Symptom.** A region of 40 homes has sold 30 kW of droop, and its batteries' offers are halved. While it offers 110% of its share, it can deliver under 97% for 13.1% of the time, in 200 seeds. With whole offers it keeps to the test's 3%.
- **C770's fix made it worse.** Just before that and [K59](K59-a-dip-in-a-hand-over-lost-pay.md)'s, which came in one commit, the same seeds gave 7.5%.
- **Cause.** Not traced, and no fix has been tried. The new rules by which a load refuses or leaves a share are the first place to look.
- **Test.** `shard.TestATinyRegionRefillsItsStaircase` is expected to fail.
