# K10, K7, K3001, K58: power that differs from what is reported or sold

- **Status.** Open
- **Found by** reviews of the promises.
- **Symptom.**
  - K10: while a region is cut off, a dip passes 105% if under a third of the other homes see it within 1 s of that region, or over 2% of that region's sensors fail. The warning `assumed_idle` gives the megawatts at stake.
  - K7: while products are mixed in a change, a shallow dip gets more than either contract asks at that depth.
  - K3001: an agent whose state cannot be read follows its credential's fallback in a region that is disarmed. So does a revoked home that is cut off.
  - K58: if a cut-off region's loads draw less, they are still reported as armed, and nothing makes that up until their leases end. See also [V2220](V2220-a-turn-spends-the-surplus-before-a-cut.md).
- **Cause.** A silent home is taken to be as it last was, and as idle as its neighbours. A home that knows nothing must follow a fallback.
- **Proposed fix.** Each known cure costs reserve, and none was tried: slower hand-overs, a gap in each change of product, no fallback without a state, and a discount on silent loads.
- **Test.** None shows these yet.
