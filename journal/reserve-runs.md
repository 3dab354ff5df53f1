# Runs of the reserve, at full size

Each run is 240,000 devices and 180 MW on real processes, over a home network, judged from what the homes would truly deliver.

```text
PREARM_DATA=FOLDER prearm sim run scenarios/NAME.yaml --out run
```

These runs are from earlier builds: [the journal](fault-runs.md#the-runs-of-the-reserve) says which. CI plays smaller copies of them on every change.

The first set ran up to six at once on a 32-core machine whose processors and disk were saturated. Hosts lagged by 0.4 to 0.8 s,
storms took 5 to 30 s, and in most runs some calls for capacity timed out and read zero. So take no waits from here: those are in
[benchmarks](../docs/benchmarks.md). Every promise was kept, but for one run under [misses](#misses).

| scenario | asked | measured |
|---|---|---|
| `drift` | deliverable ≥ 97%, in force ≤ 105% | 100.5% and 104.6% in the worst region |
| | the dip gets 97% of what was reported | 101.2% |
| | even duty (10th to 90th percentile) | batteries 46 to 54%, switched loads 41 to 60% |
| | median time to full power ≤ 0.35 s | 0.34 s; 0.31 s in `partition` |
| `partition`: the north is cut off for 20 minutes | reported zero within the 120 s lease | 119.1 s |
| | plans, then fallbacks, within 1 s | all on plans; then all 72,000 on fallbacks; slowest 0.64 s |
| | others cover, and the fleet ≤ 105% | each takes on a quarter of its share; 103.3% |
| | 99% hold a plan and are saved, 15 s after healing | 9.1 s; 480,000 records in two events, none missing |
| | its share back within 60 s | 13.2 s |
| `no-majority`: the south's shard loses 3 of 5, of 11 nodes, for 20 minutes | the same, and nothing borrowed | reported zero at once; plans, then 36,000 fallbacks; no loan; other regions ≥ 100.5%; 99% re-armed in 9.1 s; share back in 6.4 s |
| `power-cut`: a fifth reboot, then a quarter of the north goes dark | ≥ 97% a lease later | 100.1% |
| `aftershocks` | one wild sample trips nothing | no device of 240,000 |
| | ≥ 97% after dips 13 s apart, and after one of ten minutes | 99.4%; delivery in the long dip never under 97.2% |
| `oversold`: the south can give 52 MW | sold 65 MW: loans cover it | 12.9 MW lent; 220.1 MW armed of 218 |
| | sold 130 MW: a shortfall | 38.25 MW lent; 247.3 of 283 MW, with a critical warning; the dip got 100.0% of what was reported |
| `amend`: shrink, grow, move 9 MW, a block, droop | the ceiling holds throughout | it did: [how that is judged](contract-changes.md#how-a-change-is-judged) |
| | each change within a lease | under the new ceiling in 8 s or less (25 s for droop), and filled in 14 s or less |

`prearm contract set` with a check-in of 100 s was refused: "a few lost packets would end a lease of 2m0s: use 30s or less".

## Cuts and long events

Each ran once over the field network, on twelve cores that it often shared with another such run. So take no waits from here either. Every promise was kept.
The reserve is the whole fleet's, with no time left out and no fallback counted. The journal has [the hand-over](hand-over.md) and [long events](long-events.md).

| scenario | asked | least reserve | also |
|---|---|---|---|
| `handover`: the north, 30%, is cut off for five minutes | 97%, and in both dips | 100.2%; it was 71% | the dips got 101.4 and 101.6% of the contract; its share was back in 11.0 s |
| `handover-long`: for twenty minutes | the same | 100.3% | the dip got 102.1%; back in 10.3 s |
| `handover-quarter`: `cover_percent: 25` | no dip below the 87.5% that this allows | 88.3% | back in 7.7 s |
| `handover-scarce`: two thirds are cut off | 97% of the 62.6% that the rest offer | 62.5% | back in 6.0, 14.2 and 21.8 s |
| `handover-two`: the south and the east | 97% | 100.4% | the dip got 101.3%; back in 12.1 and 13.3 s |
| `handover-in-event`: healed in mid-dip | back 30 s after the release | 100.3% | the dip got 101.3%; back 24.5 s after it |
| `handover-droop`: the north, under droop | 97% | 100.4% | back in 13.4 s |
| `handover-dip`: a dip when half of the leases have ended | the dip gets 97%; then [the least hole](hand-over.md#a-dip-in-the-hand-over) | 86.2% | the dip got 101.6% at its peak |
| `long-event`: a dip of 14 minutes | delivered and reported ≥ 97% | 97.9% | 101.0% delivered and 101.0% reported, at the least |
| `gb-2019`, under droop | the same | 100.3% | 102.0% delivered and 100.9% reported |
| `nordic`, under droop | the same | 101.1% | 101.1% reported; delivery within 3.8% of the line |
| `gb-ordinary`, under droop | the same | 101.0% | 101.0% reported; delivery within 0.5% of the line |

[Fresh power](fresh-power.md) took 42.2 to 42.8 s. *Reported* capacity [sags to 88%](hand-over.md#reported-capacity-sags) while the north's leases end, though the reserve is whole.
A dip at each second of the hand-over, a leader killed in it, faulty sensors and a lease of 60 s are played in virtual time, with smaller fleets.

## Restarts

All five processes are killed and started again. 97% should be reported within 5 s of the start.

| scenario | away for 3 s | for 30 s |
|---|---|---|
| `restart`, sharing twelve cores with another full run | 4.1 s | **7.2 s** |
| the same, now that [leaders replay first](lease-arithmetic.md#replaying-after-a-restart) | 2.8 s | **5.5 s** |
| `restart`, alone on twelve cores | 2.1 s | 2.8 s |
| `restart-late`: after 13 minutes, when the logs are long; sharing the cores, and not run alone | | **6.8 s** |

## Measured traces, under droop

| | off the line (≤ 5%) | most sheds of one load | switched load returns at (≤ 2.5% a second) | with batteries |
|---|---|---|---|---|
| `gb-2019`: 226 s, longer than a lease | 3.0% | 3 | 1.9% | **3.6%** |
| `nordic`: a minute's hover | 4.0% | 3 | 2.3% | **4.4%** |
| `gb-ordinary`: two shallow dips | 0.5% | 3 | 0.2% | 0.4% |

Rates are 10 s means. Under the static product all load returned at 2.3% a second. The Nordic recording ends before the release;
in virtual time the grid then recovers. In `gb-2019` connected devices renew in mid-event, so a response with no lease left is
shown by `long-cut.yaml` in `internal/sim/virtual`.

## Misses

- **The whole fleet returns faster than 2.5% a second on two traces.** The droop line itself falls faster than that, and
  [we follow the line](droop.md). Switched load keeps to the limit here only because it is half of the share and these
  recoveries are slow: when frequency jumps back, it follows too.
- **A load may be shed three times in a hover,** with a longer hold each time, and then stays off until the release.
- **`amend` broke promise 1 on the saturated machine.** With its host 0.59 s behind, 17 devices acted late, the slowest in 1.16 s.
  Nodes' disks were stalling for seconds, and 181,313 devices were not re-armed in the 30 s left. In `drift` 17 were not, in 39 s.
  The table has a second run of the same program and file, on a quieter machine: nothing broken, the slowest in 0.71 s, all re-armed.
  What [slow disks](slow-disks.md) did to re-arming has since been found and mended.

These were found in virtual time, with smaller fleets:

- **A hand-over has a top speed.** The ceiling pays for leases that end at up to about 4% of the contract a second. Two thirds of the contract at a lease of 120 s is within that,
  and 30% at 60 s. [Beyond it](hand-over.md#limits) there is a hole of some seconds. With a lease of 30 s, cutting off 30% leaves the fleet's reserve
  at **91%** for a moment, or at 95% if only the replies are lost. Use a lease of 60 s or more where so much can be cut off.
- **A dip early in a hand-over** leaves little margin with 4,800 homes: [97.7% at the least](hand-over.md#a-dip-in-the-hand-over), counting the silent homes that are still in force. Only the audit plays those seconds.
- **A dip as a cut heals** keeps the region's share on loan until about 20 s after the release. After a dip of 6 s that is within its 30 s of grace;
  after one of 15 s it was at 71%. [It cannot be done at once](loans.md#a-dip-as-the-cut-heals).
- **A dip that outlasts the sustain time** gets its load back over the next 75 s, whether or not the grid recovers. That is 45 s if the contract's sustain time is within 30 s of the envelope's, and chance can then take a fleet over 2.5% a second.
- **A region of 40 devices** fell more than one rating under 97% in one ten-minute run of 60: one car is a quarter of its share, and
  a second loss can come before the first is replaced. `TestScenarios` has such a region, and failed so once. Small shards now
  [call their devices more often](planner.md#tiny-regions), which makes that rarer but cannot rule it out.
- **Under droop, a fleet of 250** strayed 18% from the line. Its regions used to fall a rating under 97% more often, for want of room under the line;
  with that mended, 2 of 1,800 runs of 40 plain homes do, as under the static product.
  No promise broke at `--scale 0.01` or `0.002`, or with leases of 5 to 20 s.

## In CI

| | |
|---|---|
| `shard.TestTheBoundsHoldWhateverHappens` | floor ≤ truth ≤ ceiling ≤ 105% against plainly written homes, under loss, delay, duplicates, reordering, reboots, drifting clocks and failovers. 24 seeds, or 1,000 with `PREARM_LONG=1` |
| `home.TestDrift` | without replanning, 15% is stranded in 10 minutes |
| `virtual.TestTheContractChangesUnderARunningFleet`, `TestARegionThatHasSoldTooMuch` | every kind of change, with a leader killed; refusals; loans and shortfalls |
| `shard.TestARegionIsHandedOverAndBackWithNoHole`, `virtual.TestHomesThatStopInADipAreReplaced` | a hand-over at three covers, and a dip in which homes keep stopping |
| `virtual.TestHandOver`, `TestADipAtAnySecondOfAHandOver`, `TestALongEventStaysWhole` | with `PREARM_LONG=1`, [cuts and long events](#cuts-and-long-events) at a fiftieth of their size |
| `virtual.TestScenarios` | with `PREARM_LONG=1`, these scenarios at a fiftieth of their size, but for `oversold` and `aftershocks` |
