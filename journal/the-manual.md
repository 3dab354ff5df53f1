# The manual

## A trial by a new reader

The question was whether the README and `docs/` are enough by themselves. The reader was a model that had read nothing else of the project, so these findings are model-labelled.
It was one reader, on a busy machine, so no timing was judged.

### What was run

| | result |
|---|---|
| The demo | Ran to its statement. The first try was cut off by the reader's own time limit |
| `go test ./...` | No verdict. The reader updated the checkout meanwhile, which broke two packages' builds, and stopped it in `internal/sim/virtual`. No test had failed |
| Both tutorials, every command as written | All worked |
| Eleven guides: deploy (the rehearsal), access, sell, settle, grow, nodes, failures, backup, retention, stolen token, stolen node. Also `recover`, and the commands of the monitor, console and upgrade guides | Their main commands ran on five local nodes with 1,200 simulated homes. Processes stood in for `ssh` and `systemctl` |
| Not run | The console in a browser, sign-in, Prometheus, packages, real equipment, a real upgrade, over-frequency, a split, `--accept-loss`, replacing a recording, and a prequalification to its end |

### What went wrong

| found | done |
|---|---|
| A warning said "0.00 MW is surely armed, of 0.00 MW sold", under a table that said 0.003 | Warnings give three decimals, as the tables do |
| A statement said "in the 1 records with notes, 0.00 kWh is assumed ... 0.06 kWh more was due after the release". That read as a debt, of ten times what was delivered | It names the way back, and says that it is planned and not counted. Energy has three decimals |
| `clock trust wall` answered "new revisions place reports by the wall" | Reworded |
| The tutorial said that the battery is let go within 45 s. Its record said 70 s, since a small fleet takes 75 s | Mended |
| The sell guide's `prearm arm` is refused without a region or `--all` | Mended |
| No page explained the status's columns. `PACKETS/S` looked like traffic, and `HOMES` like a count | The monitoring guide has them |
| The settle guide imported `recording.csv` without saying what is in it | Mended |
| After a restore, enrolling the same file again stops at a home that was rerated | The guide says so |
| Words that were not understood: worst error, FCR-D, nadir, standby, SE3, `feeder-9`, and the authority in the second tutorial | Defined |

These were left open. The first two, the reason for `UNKNOWN` and the last [have since been mended](prequalification.md#stopping-a-test):

- **Stopping a prequalification test part way makes honest homes suspects.** About 40 s after the stop, homes were marked `false_response`. In one run the reserve then fell to 0.863 of 0.900 MW, and was not watched further.
  It was seen in all three runs with two regions, and in neither of two with one region. The first sighting followed a restore, which was the wrong first guess: the other two had no fault at all.
  The likely cause is that `stopTest` forgets the test at once. `underTest` then has no margin, and the shard takes the other region's calm as evidence against homes that are still responding. That is not proved.
- `prequalify dynamic` began its tests on a region that sold `static`, with no warning. An interrupted one says "context canceled".
- The audit log prints Go's forms, such as `watts map[coast:300000]`, "1 devices" and `26400h0m0s`. One disarm and arm wrote eleven entries.
- `forecast` with no history prints 24 rows of `UNKNOWN` for each region, and no reason. `availability` prints a day of zeros from before the cluster was founded.
- `keys show` lists nodes by number, and the status by name. `no_leader` lists groups as `[0 1 2]`, and the lines above it as `fleet, shard-1`.
- On a starved machine, `clock trust wall` failed twice with "this node does not lead the group", 3 s after the nodes had started.

### Three accounts, from the docs alone

The reader wrote these before opening the source, and then read the shard's check-in, the fleet's growth and the settler.

| | the account, in short | against the code |
|---|---|---|
| A check-in | A home sends its offer, its plan's version and its reports to any gateway. The shard's leader commits a batch, once two nodes have vouched for the reports. Each replica then picks the plan. It counts as armed once the home has named it | Right. "An idle shard writes nothing" misled: a shard with leases writes at least twice a second, and one at rest once an hour |
| A split | Nothing is divided. A full region gains an empty shard for its new homes, and the share shifts 2% at a time, down before up | Right. The reader could not see how an id both names a shard and is a hash of the name. It has both parts |
| A settlement | The meter defines the event. Each shard's leader matches its reports to it, up to a fixed place in its log. The fleet group keeps the totals and those places, and the records are recomputed | Right. "The first node" read as node `a`, and nothing said what happens if a shard does not answer |

The architecture page is mended in those four places.
