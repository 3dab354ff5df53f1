# V2232: a way back lacks energy after close dips

Open, and not traced. The fault may be the record's or the checker's.

- **Found by** drawing turns, dips and cuts around [V2230](V2230-a-region-refills-beside-loads-that-are-off.md). It showed in 4 of 80 plays, and all four fail without that bug's fixes too.
- **Symptom.** Each play turns from `static` to `nordic-fcr-d-up-static` after a dip, and has further short dips. One to five homes then have a record whose energy on the way back is up to 9.4% under the least that the checker allows.
  In the scenario below, which has no fault, one record has 54,143 J where the home gave 56,660 to 63,121 J. The checker found nothing wrong with any event's own energy.
- **Test.** None. This is the scenario, in virtual time under order 1.

```yaml
name: x
duration: 170s
contract: {lease: 12s}
regions: [{name: east, devices: 600, mw: 0.4}]
frequency: {points: [[0s, 50], [0.5s, 50], [1s, 49.75], [6s, 49.75], [6.5s, 50], [40.5s, 50], [41s, 49.6], [44.7s, 49.6], [45.2s, 50],
  [70.4s, 50], [70.9s, 49.6], [72.2s, 49.6], [72.7s, 50], [93.4s, 50], [93.9s, 49.6], [98s, 49.6], [98.5s, 50]]}
amendments: [{at: 9.5s, mw: {east: 0.2}, product: nordic-fcr-d-up-static}]
```
