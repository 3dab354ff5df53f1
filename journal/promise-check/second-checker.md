# The second checker's breach of promise 12, at ce16698

**The checker was wrong, and the system kept the promise.** This is the verdict of a reader who wrote no fix, and neither the checker nor its corrected copy. It concerns `outage`, seed 372744002.

- **The miscount.** A home may still be handing back a response when the next dip begins. It then gives the old power until that response's end, and falls to what the new one asks ([rule 13](../../docs/protocol.md#responding)).
  The checker ends the old response only when the setpoint rises, or is nothing outside an activation. So it went on counting 957 W for a home that had fallen to its fallback's 62 W.
  The promise counts a response until its load is restored, and fallbacks apart. It said so at 4872d94 too.
- **Counted again,** every millisecond, by a new program that shares only the reading of the history. A home counts the largest of its valid plan, the plan of a response that is not yet released, and its setpoint unless a fallback set that.
  At 149.72 s that gives 3,559,920 W, where the checker had 3,593,298 W. The most in the whole run is 3,570,000 W, which is 105% exactly.
- **The copy** ends the old response once a home that is on its fallback asks for no more than that. By reading, it is a little looser than it need be: it also ends an old response that is smaller than the fallback, and has not fallen.
  The patch below adds `f[0] < asked` to it. Both give the same sums at 49.8 Hz throughout this history.

```diff
--- checker/device.go
+++ checker/device.go
@@ case power:
+			if open != nil && open.version == 0 && f[0] < asked && f[0] <= fallback.watts() {
+				running = 0
+			}
 			asked, delivered = f[0], f[1]
```

| history | the frozen checker | the copy | the patch |
|---|---|---|---|
| `outage` | `overshoot` | kept | kept |
| `doctor.py`'s 20 forgeries of a small storm | all caught | all caught | all caught |
| `outage`, forged so that those homes keep their old setpoints | not run | `overshoot` | `overshoot` |
| the seed's other seven trials | kept | not run | kept |

`doctor.py` has no forgery aimed at the changed lines, hence the third row.

**What is left.** The checker counts too much in the same way when the new response is under a smaller plan. With the patch it still has 3,572,664 W at 111.75 s, by six such homes, where the new count has 3,569,988 W.
That passes, since along the line it allows one rating for each region. It could raise another false alarm, but hides nothing.

## A second reader, of `f[0] < asked`

**The condition is right.** This is by reading alone, by someone who wrote neither the checker, the copy nor the patch.

- It only narrows when the copy ends a response. So the patch never counts less than the copy.
- It stands before `asked` is overwritten, so it means that the setpoint fell. A setpoint that rises is left to the frozen lines, and a change in what is delivered alone ends nothing.
- The patch counts less than the frozen checker only once a home in an activation on its fallback has fallen to that fallback's watts or under. It cannot then rise past the fallback's curve without breaking `lease`.
- `fallback.watts()` is the whole fallback, and not what it owes at that frequency. So an old droop response that falls along its line to under that is ended early, and is then missing from the sums by level.
  The home gives at most its fallback's watts by then, and its region's plans in force still count that setpoint. The copy does the same.

# The second checker's breach of promise 1, at 4924da9

**The checker was wrong, and the system kept the promise.** This is the verdict of a reader who wrote no fix. It concerns `blocks`, seed 294179172, and `south-0001459`, a battery of 3,000 W.
The patch below [has been read by another](#a-second-reader-of--able).

- **The proof.** A home's physics follow from the scenario's seed and its place in the fleet alone. `home.New` was given those (place 3859), and advanced by seconds with no device and no cluster.
  It covers a household load of 2,974 W, so it is able to give 26 W, as the history says. After 23 s the load becomes 2,982 W, and it is able to give **18 W**, for the rest of the 249 s that were played.
  The home was made over 8 s before the run's zero, so that change came by 15 s, long before the dip. It asked for 18 W and gave 18 W: its inverter was at its full 3,000 W.
- **Two more witnesses,** which come from the device: its record in the statement has a baseline of −2,982 W, and its next share, at 168 s, was 18 W.
- **The cause.** `able` is recorded only when it changes by 1% of the rating, here 30 W ([the history](../../internal/sim/history/README.md#lanes)). The checker takes the last record as exact. `prearm sim check` allows that 1%.
- **No patch that reads only the history can be as strict.** A home that was still able to give 26 W, and gave 18 W, would leave the same lane. To allow 1% of the rating would pass that one too.
- **The patch** therefore takes the exact figure from outside, for named homes and times. With no `-able` it is the frozen checker. The figures must come from the physics, as above, and never from the device.

```diff
--- checker/device.go
+++ checker/device.go
@@ // (a) A level binds
-... || float64(delivered) >= 0.97*float64(canHold); !open.excused {
+... || float64(delivered) >= 0.97*float64(w.able(id, span{now, t}, canHold, rating)); !open.excused {
--- checker/main.go
+++ checker/main.go
@@ type world struct {
+	exact      []struct{ Device, From, To, Watts int64 }
@@
+// able is the last record, unless the home's physics give an exact figure that is too near it to have been recorded.
+func (w *world) able(id int64, s span, recorded, rating int64) int64 {
+	for _, e := range w.exact {
+		if e.Device == id && e.From <= s.from && s.to <= e.To && e.Watts > 0 && max(e.Watts-recorded, recorded-e.Watts) < rating/100 {
+			return e.Watts
+		}
+	}
+	return recorded
+}
@@ func main() {
+	exact := flag.String("able", "", "a JSON file of what some homes were exactly able to give")
@@ readJSON(path("calls.json"), &calls)
+	if *exact != "" {
+		readJSON(*exact, &w.exact)
+	}
```

The file is `[{"Device":628748368473364,"From":15000000000,"To":218000000000,"Watts":18}]`.

| history | the patch |
|---|---|
| `blocks`, with no file | `act`, as before |
| `blocks`, with the file | kept |
| forged so that this home gives 17 W, or nothing | `act` |
| forged so that another home gives 96% | `act` |
| not forged, but the file says that it was able to give 19 W | `act` |

As in the frozen checker, a home that once gives all it can is excused for the rest of that activation.

**What is left.** The frozen check can raise this false alarm again. The better cure is in the simulator, and needs no change to either checker: record `able` at every change while a device is activated, and as it begins. That was not tried.

## A second reader, of `-able`

**The checker was wrong, and the patch is as strict, so long as its file is true.** This is by someone who wrote neither the checker nor the patch.

- **The cause is as told.** `host/site.go` records `able` only on a change of 1% of the rating, or to nothing. The lane has one such record, of 26 W, at −7.5 s.
- **The physics were played again,** with the author's program, whose seed is made as the host makes it. Of the south's 1,600 homes, only `south-0001459` is rated at 3,000 W and able to give 26 W at the start. It falls to 18 W after 23 s. That code has not changed since 4924da9.
- **The patch** was applied to a fresh copy. It changes one comparison, for one home, in the times named, by less than 1% of its rating. The sums of capacity still use the record.

| `blocks` | the patch |
|---|---|
| with no file | `act`, as with the frozen checker |
| with the file | kept |
| forged so that the home gives 17 W, or nothing | `act` |
| the file names another home, begins at 59 s, or says 0 W or 19 W | `act` |
| forged so that the home gives 1 W, **and the file says 1 W** | kept |

The last row is its limit: the checker cannot test the file. So each entry needs its own proof from the physics, and the frozen checker's verdict must be given beside it. This one entry has that proof.
