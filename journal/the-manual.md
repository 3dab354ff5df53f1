# The manual

## The first trial by a new reader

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

## The second trial

Another model, which had read only the README and what that links, tried 24a32279 on two shared cores of a busy machine. Its findings are model-labelled too.
It took each guide's commands from the page, with other loopback addresses. Processes and folders stood in for `ssh` and `systemctl`.

### What it ran

| | result |
|---|---|
| The demo | Worked. Run again at 51bd5a66 with an empty build cache, it took 1 min 52 s, of which 84 s was the build. The modules were already downloaded |
| `go test ./...`, straight after that | All 97 packages passed in 4 min 42 s, with 8 min 20 s of CPU. That is one run, with little else on the two cores |
| Both tutorials, and selling both directions | All worked as written |
| The other guides for a cluster, on five nodes with 1,200 simulated homes | Their main commands worked. That includes a split, a real Prometheus, an incremental backup, a restore, both thefts, `--accept-loss` and `recover`. A closed statement had the same bytes after the restore and the recovery |
| An upgrade from 7561ec7a, with its own agent, meter and simulated homes | Worked, with one node rolled back on the way. The commit took 2.8 s, and the old statement kept its bytes |
| Connecting a home | Worked on an emulated inverter, as a user with no privileges, in a scratch folder |
| The console, in headless Chromium | Signing in with a token, eight pages, an event, a home, a block's preview, and the owner's page. No script failed |
| Some dozens of slips: wrong files, units, names and times | None lost data. Nearly all were refused with the cause. The rest are below |

Not run: packages, systemd, containers, Grafana, OpenID Connect, a browser that trusts `browser-ca.pem`, real equipment, zones, a shard's takeover, `restore --tickets` and `--stolen-since`, `salvage`, `plans-end`,
`meter erase`, retiring a region, an export that deletes reports, a client of IEC 104, and a prequalification to its end. The thefts had no thief.

### A fleet of old agents

The worst finding came from doing two guides in a row, which no test does: upgrade the cluster, and then sell FCR-D. The upgrade guide said to upgrade homes "whenever it suits you".

1. **`contract set` turned a region of 0.6 MW to FCR-D with no warning, and it armed nothing.** The check for overselling looked only at shares that rose. And the offer that it and the preview used counted old agents' batteries, which cannot serve that product.
2. **One home that went offline stayed in the ceiling for 21 minutes after its lease,** and `contract set --wait` waited as long. A silent home leaves the ceiling on evidence of calm.
   Once the envelope allows dips to 49.9 Hz, a home that sleeps through those rightly has no vote. So this fleet had no evidence, and waited out the sustain time. By the same rule a hand-over would wait too. A widening cannot be undone.

| option | |
|---|---|
| Only say so in the guides | Leaves a wrong figure, and a step that cannot be undone |
| Sum old agents' offers in the ledger | Exact, but it adds a flag to every account and two sums to every summary, for a state that a fleet passes through once |
| Count homes that hold a lease and have sent no telemetry. Summaries already have both counts | **Chosen.** The offer is scaled by that count, so it is exact when all or none are old, and an estimate in between. If only the heaters have been upgraded, it is too high |

`contract set` also checks a sale that fewer homes can serve, whatever its size. `envelope widen` refuses to move the band while most homes are old.
`--despite-old-agents` overrides that, so that an upgraded minority can sell. How many it takes to keep polls quick was not measured. Both refusals were then seen on a cluster founded by 7561ec7a.

### What else went wrong

| found | done |
|---|---|
| A YAML file with a byte order mark was refused for `unknown field "name"`, with the mark invisible. So was a credential. A CSV file in UTF-16 got lines of `\x00` | All are read, by one decoder |
| A workbook was said to lack the column `name` | It says to save the sheet as CSV |
| `settle --reopen` ignored `PREARM_AUTHORITY`, against the guide | Mended. `restore` and `recover` still need the flag, and the guide says so |
| Before an upgrade's commit, new commands said only "404 Not Found" | They name the cause |
| `prequalify` said nothing for over a minute, while it waited for the region to be armed. `prequalify stop` said nothing | Both say what they do |
| `--wait` printed one line 595 times | Progress repeats no line |
| `device move --list` said "nothing was revoked". An unreadable credential was to be enrolled again | Reworded |
| A cluster that gave 2 of 3 kW had a pay factor of 1. That looked like a wrong answer | It is right: FCR-D allows 7.5 s, and the event was shorter. No page gave that figure |
| The sell guide's second sale is refused if typed at once. Hour 13 was booked at 12:00 | The guide gives the wait, and the hour |
| The checker's page gave 46 s for every hand-back. The code allows 76 s after the sustain time, or with `slow_restore` | The page is mended |

These were left:

- The contents of `device.key` look like a public key, and were accepted as one. That uses up the name. The guide warns of it.
- One missing `--zone` is reported for each of 20 rows. `device list` has no header, since other commands read it.
- The probe passes with the wrong key. The agent calls a device by its credential's file, as in "device credential:".
- `PrearmMeterSilent` is raised in a cluster that has said that it has no live meter. The alert's page says to delete the rule.
- An old event's plot shows today's trigger. The console says "Stand down" where the command is `disarm`.

A wrong guess: after a restore, a new node got the number of one that had been removed, and node keys are derived from numbers. But a restore also changes the cluster's id, which is part of the derivation.

### Its three accounts

The model wrote these from the architecture page, before it opened the source.

**A check-in.** Every 20 s a home sends one encrypted packet to any node: what it can offer, which plan it holds, and its unsaved reports. The node batches such packets for the leader of the home's shard, which puts all the batches in one Raft entry. Once three disks have it, every replica makes the same decision about the home's next plan, and the leader replies. The new plan counts towards the ceiling at once, and towards the reported floor only when the home names its version in a later request.

**A split.** Nothing is divided. When a region's newest shard is full, the region gets another, empty one, and later homes enrol there. The region's megawatts then shift over in small steps, each taken from the old shard before it is given to the new.

**A settlement.** The reference meter's readings say when the event was. Each shard's leader reads its saved reports up to a fixed log position, matches them to the event, and returns totals. One node adds these up and scores them. The fleet group stores only the totals and the positions, from which the records can be made again.

It then read `Shard.serve`, `NextSplit`, `NextDivision` and `Settler.Draft`, and found nothing false in them. They leave out that two nodes vouch for reports, that a new shard joins only once its replicas have caught up, and that a revision can lack a shard.

### Rewriting the reference

The guides read easily. The reference did not: one sentence often held a rule, its exception and its reason, in words that the page never defined.
Rules 13 to 18 of the protocol, the checker's page and the API's were recast as lists and tables of cases, with their terms defined first. No rule was dropped, so they are easier to search but **no shorter**:

| page | words before | after |
|---|---|---|
| `api.md` | 5,000 | 4,930 |
| `checker.md` | 3,410 | 3,510 |
| `protocol.md` | 8,720 | 8,820 |
| `promises.md` | 1,150 | 1,240 |

The ten promises keep their exact words.

## The third trial

A model that had read only the README and the manual tried f2164a04, on two cores of a machine whose load was 20 to 54. Its findings are model-labelled, and each time is from one run.
Processes and folders stood in for `ssh` and `systemctl`.

| | result |
|---|---|
| The demo, with an empty build cache | Worked, in 3 min 11 s. About 2 min 37 s of that was the build |
| `go test ./...`, straight after | Passed in **10 min 44 s**, with 20 min 12 s of CPU. The target is 10 minutes. `apiserver` took 199 s, and `virtual` 133 |
| Both tutorials, and selling both directions | Worked as written |
| The main commands of the other guides for a cluster, on five nodes with 1,200 simulated homes | Worked, but for the findings below |
| 202 rewritten copies of a list of devices, an auction's results, a recording and a cluster file | 125 gave the expected result, among them those with a byte order mark, CRLF or semicolons. The other 77 were refused, nearly all with the line and the cause. None was flagged as misread |

Not run: the console in a browser, sign-in, Prometheus, packages, the guide to connecting a home, a real upgrade, a split, zones, `--accept-loss`, declaring a sale, and a prequalification's tests. The thefts had no thief.

| found | done |
|---|---|
| `contract set --overwrite`, with a file saved by `contract show`, left a region on the product that it had been given since. The file has no `products` while there are none, and what a file leaves out stays. So the guide to a stolen token did not undo that | [Mended since](trying-the-new-rows.md#fixed) |
| A statement with 1,200 of its 1,202 records `unplaced`, and a pay factor of 0, closed with no objection. `countMissing` does not count that status. The reader had imported a recording ahead of its dip, and then widened the envelope. Which of those unplaced them was not traced. Reopened after a restore and another import, it placed them all | [Traced and mended since](closing-unplaced.md) |
| The loops in the guides to a restore and a disaster repeat a command that cannot succeed, if a token or a file has another name. The second never said what `audit-since-restore.jsonl` is | The guides say so |
| A cluster that is minutes old lists a day of zeros for `availability`. `sim host` prints only "booted". `drain` says "1 seats" | Left |

### The third reader's accounts

These rest on the architecture page. The reader did not open the code that they describe.

**A check-in.** A home tells any node what it can give, which plan it holds, and what it did in dips that are not yet saved. That node batches the request for the leader of the home's shard. Two nodes vouch for any reports. Once three disks have the entry, every replica works out the same next plan, and the home is answered. The plan counts towards the upper limit at once, and towards the reported reserve only when the home names its version.

**A split.** No home moves. A region whose newest shard is full gets an empty one, which joins once all five replicas run, and takes the later homes. The region's megawatts follow in steps of 2%, each given up before it is taken.

**A settlement.** The operator's meter, and not the homes, says when an event was. Each shard matches its saved reports to it, up to a fixed place in its log, and caps each by the home's rating. One node adds and scores the totals. Only those and the places are stored, so the records can be made again. Settling again gives a new revision if anything changed, until the statement is closed.

## The fourth trial

A model that had not opened the source tried the parts that the third trial left out, at 9e5abcd4, on two cores of a busy machine. Its findings are model-labelled, and each is from one run.
It had read the README and the guides. It had also seen the project's aims for the manual before the upgrade, and this page before the rest. Processes stood in for `ssh`, `apt-get` and `systemctl`.

| | result |
|---|---|
| An upgrade from 7561ec7a, with 1,200 of its simulated homes and a settled event | Worked. A node with no bridge, and a commit with three old nodes, were refused with the cause. The commit took 3.4 s, and the old statement kept its bytes |
| A split, with `shard_size: 200` | The region had a second shard within 12 s of its 250 homes' start. The next 151 went there, and so did 18 of its 100 kW |
| Connecting a home, with an emulated inverter and a user with no privileges | Worked |
| The demo's console in headless Chromium, with 6,000 homes | All eight pages opened. So did an event and a home. A dip, a killed node, acknowledging, searching, tagging, rerating, suspending and booking a block worked. No script failed |
| A real cluster's console, with a token | When its node was killed, it had turned to another 15 s later |

Not run: packages, a browser that trusts `browser-ca.pem`, OpenID Connect, taking an upgrade back, and standing down beyond its form.

| found | done |
|---|---|
| After the split the share stopped at 18 kW, for 38% of the homes. A node had just been killed, which was our wrong first guess. By the code, a shard keeps up to 20 kW too much, and no page said so | The guide gives the margin |
| The guide did not say how to start a second list of simulated homes | It does |
| Straight after `commit-upgrade`, the status said `NO QUORUM` and raised a critical alarm, for about a second | The guide says to wait |
| A home whose probe had just passed was shown as `equipment silent or slow`. Its first check-in had come while the agent waited for the probe's command to end. It then stayed on `standby` | The guide explains both. The cause's wording is left |
| In the console `Armed` is a number of devices, and in the status it is megawatts. `Floor`, `New plan` and `Told of a dip` were in no guide | The console's guide has a table of both names |
| Before the commit, `device list --limit 2` said "-2 more match" | Reported as a fault of the command |
| At 1,300 pixels the demo's buttons push the clock onto a second line, and an event's last time label is clipped | Left |

## The known issues and the benchmarks

The known issues had begun with a bug's number, and mixed what a user would see with single runs and tests' names. Each now begins with what is noticed, in bold, and the long sections are divided by occasion.
Every named test was already on its bug's page, but for one that we moved. That left the page about as long: 2,400 words, from 2,500.

The benchmarks had four tables, with old commits beside new. We wanted one table of one commit, but the rows for separate machines cannot be measured again on one.

| option | |
|---|---|
| Keep only the rows of one commit | It drops a million homes and six million, and most of the misses |
| **One table, with each row's latest figure and its commit** | Chosen. The old page is [in the journal](benchmark-runs.md), whole |

The old page did not say that, by our own rule, the waits of six million homes do not count, since that run broke a promise. The new one does.

## Towards 60,000 words

The manual had grown with every fix, and an aggregator's trial, played by a model, could not find what may be sold. This was the first part of the cut. Counts are by `wc -w`, with commands and hidden tests. "Before" is 1e8ff56c, and "after" includes what others added meanwhile.

| page | before | after | what remains |
|---|---|---|---|
| `README.md` | 927 | 830 | Done |
| `CHANGELOG.md` | 14,001 | 4,979 | Done. Three quarters of it is upgrade steps |
| `protocol.md` | 11,852 | 11,880 | Not cut. FCR-D is still after the rules, though the first lines now point to it |
| `api.md` | 7,490 | 7,490 | Not cut. The table of routes repeats `openapi.json`, and the score and the matching of reports are not about HTTP |
| `agent.md` | 5,498 | 5,498 | Not read |
| `guides/sell.md` | 4,748 | 4,619 | Lost its earlier agents. Telemetry and prequalifying could be pages of their own |
| `security.md` | 4,581 | 4,581 | Not cut. Most of it is claims and the names of their tests, which two tests read |
| `checker.md` | 4,440 | 4,440 | Not read. Only contributors need it |
| `architecture.md` | 4,018 | 4,019 | Not read |
| `limits.md` | 4,497 | 3,981 | Lost its repeats. Many entries still give a cause that their bug's page could hold |
| `history.md` | 3,329 | 3,329 | Not read. Only contributors need it |
| `glossary.md` | 2,451 | 2,451 | Not read |
| `simulator.md` | 3,065 | 2,438 | Its internals have moved |
| `alerts.md` | 2,347 | 2,313 | Read: little can go |
| `testing.md` | 2,954 | 1,809 | Its internals have moved. The lanes and steps of CI could follow |
| `guides/upgrade.md` | 560 | 992 | Gained the limits of earlier agents, from two other pages |
| the other 30 pages | 30,105 | 30,303 | Each is under 2,000 words |
| **all of `docs/`** | 91,935 | 90,143 | The aim is 60,000 |

**The aim is not met.** Of what left `docs/`, 1,846 words only moved, to [notes beside the simulator's code](../internal/sim/README.md).

| way to cut | result |
|---|---|
| Drop the changelog's lists of fixes | The one large gain. About seventy of those lines ended in a remedy, such as "settle again", so they became one table of what to check |
| Say each fact once | Our wrong guess was that this would give thousands of words. We listed the pairs of sentences, on different pages, that share 45% of their words, leaving out pairs among the pages that others were editing. There were about 40, mostly definitions and steps that a guide needs in place. Looser repeats in `limits.md` gave about 200 words |
| Shorten sentences | Not tried again: [it made riddles](#rewriting-the-reference) before |
| Move what only contributors need | Works, but makes nothing shorter. `checker.md`, `history.md`, `testing.md` and the tables of `security.md` are the rest of that kind, about 13,000 words |

So the remaining 30,000 words will not come from editing. Beyond those moves, the rare cases in `api.md`, `protocol.md` and `limits.md` would have to be left to `openapi.json`, the tests and the bugs' pages.

**The tutorials' product.** Both sold `static`, which no market buys.

| the first tutorial sells | result, from one run each |
|---|---|
| `nordic-fcr-d-up` | The dip settles, at 17,700 J. But the charger of step 7 offers nothing, since the product takes only batteries |
| **`nordic-fcr-d-up-static`** | Chosen. 22,100 J, the charger offers its 7 kW, and every hidden check stays as it was |

The second tutorial sells `nordic-fcr-d-up`, and 141 of its 600 homes deliver. Its batteries' records said `late`, since frequency takes a second to fall and that caveat allowed 1 s under any product. It now goes by the region's product (`settlement.TestLateGoesByTheRegionsProduct`).
That alone would not do on a line: a battery that lags by 0.3 s shows 90% of a steadily rising demand only after 3 s. So a line is late only if it had given nothing in time. The cost is that one which starts in time and then ramps too slowly has no caveat, only its `to_full_ms`.

**Left from the trial's ten places.** The armed power still has three labels: `ARMED` in the status, `Floor` in the console, and `held` in telemetry and pay. The monitoring guide names them together, but one name needs a change to the console, whose `Armed` counts devices. Nobody new has followed the changed tutorials.

## The guides and the limits

This part of the cut took the pages below from 40,450 words to 33,500. Counts are by `wc -w`, with commands and hidden tests.

| page | before | after |
|---|---|---|
| `guides/sell.md` | 4,673 | 2,893 |
| `guides/console.md` | 1,547 | 1,131 |
| `guides/backup.md` | 1,517 | 1,077 |
| the other guides, without `test-firmware.md` | 17,797 | 15,883 |
| `known-issues.md` | 2,067 | 1,275 |
| `limits.md` | 3,729 | 3,195 |
| `glossary.md` | 2,496 | 1,920 |
| `alerts.md`, `reserve.md` | 4,328 | 3,820 |
| `installing.md`, `promises.md` | 2,300 | 2,300 |

**About half of the 6,950 words only moved.** Some 2,700 are now [rare cases](rare-cases.md), and 550 are [the code's own words](../internal/glossary.md).
The other 3,700 were cut. They were causes that a bug's page gives, repeats of `prearm help` or of a refusal's own words, and repeats of other pages.

- We meant to delete the rare cases. But many were stated nowhere else except in the code, so they got a page here. No test keeps that page true.
- The known issues gained three faults from [the trial of FCR-N](trying-fcr-n.md#what-is-left). Nine entries went to the limits, as designed or as having no fix. K49 is one, and its test is still marked. Each numbered entry was checked against its page. Those with no page were not played again.
- A script showed that no guide's commands, hidden checks, headings or numbered steps changed. The tests that play them were not run again, and no new reader has tried the shorter pages.

## Pages for contributors

Eight pages of the manual mixed what an operator needs with what only someone who changes the code does. Counts are by `wc -w`, and "before" is the parent of 87db1c46.

| page | before | left in `docs/` | where the rest went |
|---|---|---|---|
| `checker.md` | 4,846 | 0 | [Beside the checker](../internal/sim/check/README.md), uncut |
| `history.md` | 3,600 | 0 | [Beside its package](../internal/sim/history/README.md), uncut |
| `testing.md` | 1,819 | 0 | [`TESTING.md`](../TESTING.md), less the table of CI's lanes |
| `security.md` | 4,583 | 1,399 | [The claims and their tests](../internal/threat-model.md) |
| `architecture.md` | 4,063 | 2,016 | [The map of packages, and the links into the code](../internal/README.md) |
| `simulator.md` | 2,443 | 851 | Notes on [the homes](../internal/sim/home/README.md), on [many machines](../internal/sim/multihost/README.md) and on [the simulator](../internal/sim/README.md) |
| `scenario-format.md` | 1,711 | 1,680 | It is a reference, and users need nearly all of it |
| `README.md` | 451 | 429 | |
| **all eight** | **23,516** | **6,375** | |

**Of the 17,141 words that left the manual, 15,958 only moved, and 1,183 were cut.** The first figure is how much the pages outside `docs/` grew. The cut is net of about 170 new words on FCR-N.

What was cut repeated something else: the flags in `prearm help`, the liars' strategies in their comments, the lanes in `.ci/run`, and the planted bugs in their test. That last list had already fallen behind the test.
We left the checker's rules and the history's format whole, though they describe code. The second checker is written from the history's page, and the first one's tolerances are justified on its own, so the code cannot stand in for either.

The cost is that a Debian package no longer holds the pages under `internal/`, and its manual names their paths in the source instead. Nobody new has read the shorter pages.

## The protocol, the API and the agent

Counts are by `wc -w`.

| page | before | after | what left it |
|---|---|---|---|
| `protocol.md` | 12,726 | 10,461 | What no device must do: pacing, signposts, notes, status and dates in several eras. Also the cluster's own behaviour, and some reasons |
| `api.md` | 7,611 | 1,418 | The tables of routes and fields, and all of settlement |
| `statements.md`, which is new | | 1,559 | |
| `agent.md` | 5,526 | 3,252 | The exact times for each fault, and what the drivers assume |
| `baseline.md`, `register-maps.md` | 2,057 | 1,828 | How the agent tells that a draw has settled, and which limits it reads |
| **together** | 27,920 | 18,518 | The aim was 17,000 |

**The aim is not met, and nearly all of the 9,402 words only moved.** The notes beside [the protocol](../protocol/README.md), [the agent](../internal/agent/README.md) and [settlement](../internal/core/settlement/README.md) have 7,031 words, and the routes' new descriptions in `openapi.json` have 1,433.
So the project has only about 900 words fewer. More than that was deleted, mostly routes and fields that `openapi.json` already had, but each moved account left a short one behind.

- Our wrong guess was that much of the protocol was reasons. Nearly all that remains is a format or a rule that binds some device, so it could be shorter only by leaving out the markets' products. Every rule keeps its number.
- A package holds only `docs/` and `journal/`, so the notes need the source.
- `openapi.json` gives each route's role, but not whether it needs a quorum. The API's page still lists that, and no test compares the list with the code.
- No new reader has tried these pages, and no device has been written from the shorter protocol.

## A new reader of the shorter pages

A reader who had not seen the product followed the README and its links at fd7b72aa, on four cores that other tests kept busy. So no time here is a measurement. The findings are model-labelled.
Commands ran as typed, on real processes, but for other loopback addresses.

| what ran | result |
|---|---|
| The first tutorial | One record, `delivered`, of 22,039 J. The site then offered 7,000 W and 3,680 W, as the page says |
| The second | 600 records, of which 144 delivered, with a pay factor of 1 |
| `guides/fcr-n.md` | The inverter gave about 1,300, 300 and 3,845 W, as the page says |
| The demo with 1,000 homes, after `git clone` of a `file://` address and `go install` | 1,000 records, and none missing |
| From `guides/sell.md`: the first commands, the product of one's own, `forecast` and `telemetry show` | All worked |

No command failed on its own page. These statements were wrong or missing, and are mended:

| page | it said | the truth, and how we know |
|---|---|---|
| `sell.md`, `fcr-n.md` | `envelope widen` allows more | Each widening must name the earlier ones' products too. After the first guide's command, the second guide's was refused. Only the help said so |
| `sell.md` | A forecast needs nine days of history | The region must have had that product on nine of the last 28 days, as the command says |
| `limits.md` | The promise check's last run held in 16 of 17 trials | That was the run before. [The last](promise-check/README.md#the-run-at-20bd9352) held in 15 |
| `security.md` | A home's 42 receipts are seven weeks of events | By calculation, they are three days under FCR-D, at the hundred events a week that `sell.md` gives |
| `limits.md` | An offline home keeps every report for nearly seven years | By the same calculation, about 11 weeks under FCR-D. Neither was played |
| `limits.md`, `sell.md`, README | A region sells one product, and a cluster answers one direction | FCR-N is beside that product, and answers both |
| README | The least wait of 240,000 homes was 0.8 s | The benchmarks' least is 0.92 s |

About 110 other passages were reworded. Most used a word before it was explained, such as *dip*, *lease*, *fallback*, *cover* and *shared*, or had an "it" that could mean two things. The eight pages are together a little shorter.

**Left as it is.**

- The refusal of a second widening gives the first one's time, and not its products. `envelope show` lists them. [Since mended](#under-60000-words).
- The second tutorial's statement says that 0.190 of its 0.366 kWh is "assumed from baselines". The page does not say why. [Since mended](#under-60000-words).
- Many limits and known issues still need the glossary, which both pages now link to.

**Not tried.** A package: `deploy/release` builds three architectures with their bridges, and the manual has no way to build for one machine alone. Nor `go test ./...`, the console or the owner's page in a browser, or the rest of `sell.md`.

## Under 60,000 words

The manual went from 62,545 words to **59,845**, by `wc -w docs/*.md docs/*/*.md`. Of those, 1,896 are the benchmarks, which this cut left alone. Nothing moved out of `docs/` this time.

| what was cut | why it could go |
|---|---|
| About half of the glossary | Each of those words is explained on the page that uses it, or is no longer used |
| The console's tables of columns, of pages, and of changes to a device | They repeated the monitoring guide, the page's own sections, and `prearm help` |
| A column of the reasons why a statement will not close | Six of its seven rows gave the same flag, which is now said once |
| Single sentences, on most pages | Another page or the help says the same, or they only described what a command prints |

**We aimed at 59,400, and stopped short.** We ranked all pairs of sentences on different pages by their shared rare words, and read the first 125. Nearly all were definitions or steps that a guide needs in place.
What remains to cut is the tests' names beside the promises, the accounts of what has not been run, and limits that a guide states too. We kept those, since a reader decides by them. So any new page must now replace old words.

The protocol, the API, the statements and the agent also had their first new reader, who reworded about 35 passages. Every rule keeps its number and limits. The protocol's opening now says what the optional notes offer, and it links to `horizon`, which it had named without defining. Nobody wrote a device or a client from these pages.

Three things that the last trial left are mended:

- The second tutorial says why half of its energy is assumed. By the code, about a third of the simulated batteries start out charging, and the charging that a battery gives up counts as assumed. The tutorial was not played again.
- The comments and pages that said "seven weeks" or "seven years" now say that this is under `static`.
- A refused widening lists the presets that it lacks (`cli.TestARefusedWideningNamesTheProductsThatItLacks`). The API's server adds them, so the replicated refusal is unchanged. It cannot name an operator's own product, since a widening holds only limits.

A script showed that no guide's or tutorial's commands, hidden checks, headings or numbered steps changed.
