# The size of the cores

The cores and `device` were to end smaller than they were at 7561ec7a, since each fix of the closed list of bugs was to replace a mechanism. **They did not.**
A search for dead and doubled code removed 40 lines from the cores, and none from `device`. Nearly all of the growth is in use.

## Then and now

These are lines of Go, with comments and blank lines, and without tests.

| package | 7561ec7a | 3e9882f9 | what was added |
|---|---|---|---|
| `shard` | 4,193 | 7,499 | moves, searches and edits of the roster, vouchers, packed reports, stubs on disk |
| `fleet` | 3,266 | 6,471 | splits, moves, swaps of product, orders, proposals, sign-in, shelved statements |
| `settlement` | 4,401 | 5,745 | homes that move, assumed energy, products, faster exports |
| `ledger` | 1,477 | 1,809 | products, and a faster sweep |
| `timeline` | 769 | 837 | |
| `planner` | 559 | 693 | |
| `storm` | 163 | 482 | pacing by cost and by link |
| `balance` | 195 | 351 | |
| `format`, `handover`, and the root | 468 | 478 | |
| `reserve`, `health`, `agreement` | | 1,579 | decisions that the shells had made, and later warnings |
| `standby` | | 613 | taking over the share of a shard with no majority |
| `nordic` | | 577 | prequalification |
| `alarm`, `trend`, `forecast`, `pay` | | 722 | alarms, history, forecasts and monthly pay |
| `armed`, `piecewise` | | 334 | recorded availability; snapshots that stream |
| **the cores** | **15,491** | **28,185** | |
| **`device`** | **3,020** | **3,615** | the published baseline, prequalification, products |

## Where the growth came from

We took 84 commits that changed these totals by 25 lines or more, and sorted each by its title. The kinds are model-labelled, and a commit that served two ends counts for one.

| kind | commits | the cores | `device` |
|---|---|---|---|
| features, and their own fixes | 24 | +6,410 | +282 |
| speed and scale | 28 | +2,551 | +27 |
| moved in from the shells | 2 | +1,253 | |
| the closed list, and the upgrade | 19 | +675 | +191 |
| [typed commands](fleet-commands.md) | 2 | +381 | |
| bugs that were found later | 9 | +362 | |
| not sorted: the smaller commits, and the last few | | +1,062 | +95 |
| | | **+12,694** | **+595** |

The two moves took 876 lines out of `node` and `cli`.

So even without the features, the aim was missed. Two of the list's mechanisms did shrink the code as planned: [one clock](one-clock.md) by 424 lines, and products that share only watts by 343.
Most of the others make the product record or say something that it had not, and had little to replace.

## What we searched for

| search | result |
|---|---|
| `deadcode`, from the programs alone | One function in the cores, `shard.Restore`, and none in `device`. In the rest of the tree it lists only what supports tests, and an experiment |
| Names that only tests use, and fields that are never read or never written, by the type checker | Mostly keys of maps, and fields that an encoder reads. The true ones are under "What stays" |
| `unparam`, on the cores, `device`, `node`, `cluster`, `agent` and `cli` | Two parameters with one value each, and a result that only tests use. None would save a line |
| Runs of four like lines, within functions | 434 pairs, of which 400 share only their shape. Among the 120 longest, the cores had one true copy, in four places |
| Functions with the same body, but for their names | In the cores, two pairs, of four lines or under |
| Comments and tests of a format's number that speak of older programs; a reading of the cores' `previous.go` files | Only readers of stored data, the bridge, and refusals |
| A reading of about two thirds of `device` | No remains of the earlier baseline. Two idioms of one line recur |

The replaced mechanisms' files had gone with them: `backlog.go`, `missed.go` and `twometers.go` in `settlement`; `block.go`, `horizon.go`, `inquiry.go` and `limit.go` in `shard`; `planner/static.go`; and `device/batteryramp.go`.
We did not read the whole of the cores, so the same logic in different words may remain. The one such pair that we merged was found by reading, and by no tool.

**A wrong guess.** We expected hundreds of dead lines after so many rewrites. But `unused` runs in the lint, so only exported names could have been left behind.
A first search for copies, over whole files, was of little use: imports and tables of fields filled its list.

## What changed

| change | the cores | the tree |
|---|---|---|
| `wire.Text` and `wire.ReadText` replace six uses of base 64 round a message | −23 | −11 |
| `settlement.without` was `outside` with one gap | −14 | −14 |
| `shard.Restore` moved to the tests | −3 | −3 |
| `clock.Ticks` replaces three loops round a ticker | | 0 |
| Six files with more than one job were split. Each new file has its own imports | +52 | +78 |

Those files were `checkin.go`, `loans.go` and `roster.go` in `shard`, `settlement/meter.go`, `refmeter/backlog.go` and `apiserver/statement.go`. So the splits cost more lines than the rest saved.
The formats' pins pass unchanged, and six kept schedules give the same hash of their history before and after.

## What stays

- `shard.Device.Responding` and `shard.Summary.Borrowed` are filled in, and no program reads them. They are in messages between nodes, and a change of size gives every schedule in virtual time a new course. They can go with the next change to those messages.
- `shard.Outcome.Enrolled`, the result of `Ledger.Open`, and `fleet.AuditEntry.Follows` serve tests, which would need more lines without them.
- `checkin.DeviceID.SustainEnd` is called only by tests, but is a released public name.
- The cores' three `previous.go` files, of 231 lines, read what users stored in format 1.
- `format.Build` can hold two formats, for [the simulator's upgrade](fleet-commands.md#what-else-we-looked-at-deleting).
- `settlement.Span` and `timeline.Range` share five methods of one line. One counts in durations and the other in whole milliseconds, so one type would need conversions at its callers.
- The checkers repeat some of the product's logic on purpose.

To get back to 15,491 lines would take dropping features.
