# C1180: a tiny droop region with weak batteries was often short

Fixed.

- **Found by** the second reader of [C770](C770-switched-loads-lose-pay-under-droop.md)'s checks, in the shard's simulated world. It was not tried on real processes.
- **Symptom.** A region of 40 homes had sold 30 kW of droop, and its batteries' offers were halved. While it offered 110% of its share, it could deliver under 97% for 13.1% of the time, in 200 seeds. Before C770's fix it was 7.5%.
- **Cause.** Every battery and heater was planned in full, and only cars had power to spare. A car fits under the ceiling only once the plans are at 82%, and batteries gave way only down to 90% ([C235](C235-a-small-region-fell-to-72-percent.md)). So the gap stayed. C770's fix puts cars last, which made that the usual state.
- **Fix.** On a line, batteries give way down to 75% for one recalled load, if the homes that rank before it cannot cover 97% (`planner/scarce.go`). They do not while responses, silent homes or hidden power take room, since the load might then never fit.
- **Test.** `shard.TestATinyRegionRefillsItsStaircase`, with its limit of 3%.
- **Run again.** The 200 seeds give 2.4%. With whole offers they give 0.9%, where they gave 2.1%.
- **Cost.** Such a region falls as far as 105% less one car while the room is made. That usually takes seconds, and sometimes over ten.

Attacked: on real processes, a droop region of 30 homes, most of them cars, stayed within 105% of its line through a dip, and through a restore to half its share. We did not see batteries give way for a car there.
