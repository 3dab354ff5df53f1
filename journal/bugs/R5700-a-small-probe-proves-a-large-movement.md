# R5700, R5702: a small probe proves a large movement

- **Status.** Open. The last release has R5702 too. R5700 is what is left of [P3602](P3602-one-movement-was-proved-and-others-were-sold.md), and the fix of [H5501](H5500-the-probe-limited-sound-batteries.md) widened it.
- **Found by** a tester of that fix, on a real agent and cluster.
- **Symptom.** An inverter that charges at no more than 700 W had 1,809 W of FCR-N armed, and took 700 W at 50.1 Hz (R5700). With room for 1,300 W or more, the probe limited it.
  A battery that ramps at 1 kW/s had 4,590 W of FCR-D armed, and gave 2,380 W after 2.5 s (R5702). When it was idle, the probe refused it.
- **Steps.**
  - R5700: probe the first while `import` leaves it 600 W. Lower `load_w`, restart the agent, and sell 1.8 kW of FCR-N.
  - R5702: probe the second while it gives its house 3.6 kW of its 5 kW. Let it rest, and play a dip.
- **Promise.** 1: a slow battery is full within 2.5 s, and a home gives what its curve owes.
- **Cause.** The probe tries only the room that there is at that moment, and its verdict then stands for the whole rating. `Findings.unproved` bounds charging only if the battery took less than it was asked. `Findings.full` is the time of the response that was tried, which may be a quarter of the rating.
- **Proposed fix.** Bound FCR-N by `Back.Took` whenever that is under nine tenths of the rating. For a battery that ramps, bound the offer by `Asked`, or scale the time of its rise to the rating. The probe should print each such limit.
- **Tests.** `agent.TestNoMoreChargingIsProvedThanWasTried` and `TestASmallResponseProvesNoLargerOnesSpeed` are expected to fail.
