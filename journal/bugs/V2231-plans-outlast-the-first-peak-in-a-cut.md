# V2231: plans outlast the first peak in a cut

Open. It broke promise 5 by 1.1 kW, which is 0.4% of the share, in one of 80 drawn plays. We have not looked for the worst case.

- **Found by** drawing turns, dips and cuts around [V2230](V2230-a-region-refills-beside-loads-that-are-off.md). The history is the same without that bug's fixes.
- **Symptom.** At 60 s, in the cut, 340.4 kW are in force where the limit is 339.3.
- **Cause.** `shard/returning.go` notes a peak of 340 kW at 13 s, and renews whole leases into it until 53 s. The checker forgets that peak at 59 s. Plans that were renewed just before the cut last until 66 s, and the second dip has kept 45 kW of loads off beside them.
  This is [the argument against the second peak](../tolerance.md#why-a-second-dip-forces-a-gap), in the first peak's last lease.
- **Tried.** With no room from that peak, this play keeps the promise. But that room is what keeps such a region [at its 97%](../tolerance.md#loads-that-are-coming-back) when there is no fault.
  To end it a lease sooner should mend this too, and would open a gap in that lease. To keep both, leases that rest on the peak must end with it. Neither is built.
- **Test.** None. This is the scenario, in virtual time under order 1.

```yaml
name: x
duration: 170s
contract: {lease: 24s}
regions: [{name: east, devices: 600, mw: 0.4}]
frequency: {points: [[0s, 50], [0.5s, 50], [1s, 49.75], [6s, 49.75], [6.5s, 50], [34.5s, 50], [35s, 49.6], [38.6s, 49.6], [39.1s, 50]]}
faults: [{do: cut_region, region: east, at: 42.3s, for: 40.2s, share: 1}]
amendments: [{at: 8.4s, mw: {east: 0.3}, product: nordic-fcr-d-up}]
```
