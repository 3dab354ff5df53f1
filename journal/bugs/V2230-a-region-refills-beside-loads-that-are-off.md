# V2230: a region refills beside loads that a dip in its cut has kept off

Open. It breaks promise 5 by up to 2.6% of a region's share, in the plays below.

- **Found by** a second reader, who played [the first peak's room](../tolerance.md#why-a-second-dip-forces-a-gap) against a cut and a short dip.
- **Symptom.** A region turns to a smaller share for batteries alone while its loads come back. It is then cut off for longer than a lease, and a short dip keeps the last 15 kW of loads off for 45 s more.
  About 1.5 s after the cut heals, its plans are whole again beside them. Under orders 1 to 3, 218.8 to 219.7 kW were then in force, where the limit is 217.4. With the cut from 43 to 75 s it was 222.5 kW.
- **Cause.** Not traced. It is not the plans from before the cut: a cut of 60 s keeps the promise, and so does one of 20 s, or one that begins at 48 or 52 s. The plans that break it are granted after the cut, when the peak that the shard had noted has run out. We guess that it takes the silent loads for restored.
- **Test.** None. This is the scenario, in virtual time.

```yaml
name: first-peak
duration: 110s
contract: {lease: 24s}
regions: [{name: east, devices: 600, mw: 0.4}]
frequency: {points: [[0s, 50], [0.5s, 50], [1s, 49.75], [6s, 49.75], [6.5s, 50], [44.2s, 50], [44.7s, 49.6], [46s, 49.6], [46.5s, 50]]}
faults: [{at: 44s, do: cut_region, region: east, for: 30s}]
amendments: [{at: 19s, mw: {east: 0.2}, product: nordic-fcr-d-up}]
```
