# Trying FCR-N on real processes

Until this trial, FCR-N had run only in virtual time. A new user, who began from the README and the guides, sold it on real nodes for 44 minutes and checked the figures with separate sums.

## What was run

- Five node processes, a live reference meter, and a second cluster that sold FCR-D down. They shared four cores of a machine whose load average was up to 170.
- 600 simulated batteries in three regions, over the home network, with clocks up to a minute out. In one region of 150, one home in twenty was a liar.
- Two real agents on emulated inverters, which covered their houses. One was in both clusters.
- One frequency for all: a random walk within 85 mHz, with four dips and a rise. A script wrote it to the emulators' file, and the scenario had the same points.
- About 0.1 MW of FCR-N beside 0.12 MW of FCR-D. It was booked from a file with a byte order mark, semicolons and decimal commas, at another price in each quarter-hour.

The nodes, agents and homes were those of `b9204055`. So the later changes to the battery and to rooms, and the fixes below, have run on real processes only in the guide's test.

| minute of the sale | what was done | what was seen |
|---|---|---|
| 8 | two nodes killed for 30 s | Nothing fell short. The log had gaps of 13 to 64 s, as leaders went and came back |
| 11 | a dip, with a node killed in it | Pay factor 1 in each region. An agent's record was 1.1% under the line's energy |
| 13 | an agent killed for 20 s | A gap of 24 s in its region's log, and 23 s less in its record |
| 15 | a fifth of a region's homes rebooted | A gap of 49 s in that region's whole log, since under 97% was covered |
| 19 | both products' sales changed in a dip | Pay factor 1, and a worst error of 0.8% |
| 21 | a region cut off for four minutes | Its plans ended after two, which the status, the score and the revenue showed. Its log was a gap until the homes were back, and was then filled |
| 22 | an agent and a simulated home moved | The agent's move took 60 s, and left its region of two homes short for 10 s. Each had one record of that quarter-hour |
| 25 | a rise | The other cluster's pay factor was 0. The battery that was left held all the FCR-N, and could offer only 1.1 of the 2 kW sold downwards |
| 27 to 33 | a backup, and a restore six minutes later, with all nodes down for the last two | Earlier logs and records were the same, byte for byte. The forgotten time was a gap, earned nothing, and was marked `undecided` |
| 42 | a dip | Pay factor 1 in the simulated regions. It was 0 in the agents', where the move had left one battery for 5 kW of sales, as the status had warned |

## The separate sums

| figure | the cluster's | the separate sum |
|---|---|---|
| what the file would earn | 360.05 EUR | 360.05 |
| a whole quarter-hour's error, in the two honest simulated regions and the agents' | 0.0, 0.0 and 0.1% | 0.01, 0.02 and 0.05%, from the exported log and the played frequency |
| the same with liars | 5.5% | 6.4%, which is of what was armed and not of the sale |
| the log of the agents' region | | 3 W from the inverters' own logs on average, and 65 W at p99, over 876 s |
| what a region's records owed for each kilowatt, up and down | 206 and 144 W | 207 and 143, from the played frequency |
| two regions' revenue after 23 minutes | 28.39 and 24.31 EUR | 28.4 and 24.3, from the log's capacity |
| 88 homes' earnings | | 85 within a cent, by their records' offers. The other three's tallies came between the two exports |

The first minute scored as `strayed`, and rightly: simulated homes read 50 Hz until time zero, while the meter read 49.98.

## What was wrong, and is mended

| fault | cure | test |
|---|---|---|
| **The same watts could be sold twice.** Two 5 kW batteries took 6 kW of FCR-N and 5 kW of FCR-D for one hour, since each kind was checked alone | A change that raises either is checked against both. The command judges a file with both kinds whole, or lowering one to raise the other would be refused | `TestTheSameWattsAreNotSoldForDipsAndAsFCRN` |
| **The first home to send a tally was shown its region's whole quarter-hour:** 8.56 EUR, which was 0.10 once the others had sent theirs | That money is `undivided` until the tallies are due. Waiting only until the offers cover what was armed would not do: homes offered eight times that | `TestAContinuousProductEarnsForWhatWasArmedInEachQuarterHour` |
| A dry run did not say which sales of FCR-N it would replace, and no command listed them | It does, and `contract show` has them as comments | `TestOneFileBooksBothKindsOfProduct` |
| A column that said `continental-fcr` was not among those that are refused, so its rows could be booked for dips | It is refused, as other products' names are | `TestAColumnThatNamesAContinuousProductIsNotIgnored` |
| The refusal of `FCR-N` listed every preset but the continuous ones | It names them | `TestOneFileBooksBothKindsOfProduct` |
| The guide said that a kilowatt takes 1.34 kW from dips. The offers fell by 1.8 | The guide counts the spare room and the cover | |
| **A few liars raised the alarm of a stolen node.** It spoke of "at least 30 homes", where about seven lied. This is older than FCR-N | The gateways' counts were added. Each now [names the homes](stolen-node.md#one-home-at-several-gateways) that it has counted | `TestAHomeThatSeveralGatewaysTakeForImpersonatedCountsOnce` |
| `device show` and the console's page of a device did not show its continuous plan | The API's device has `continuous`, and both show it | `TestADeviceIsShownWithItsContinuousPlan` |

The guides had no commands that could be run. `TestTheGuidesToFCRNWork` now plays both, in 79 and 94 s in two runs.
The same commands were played once with `continental-fcr`, and the battery gave a quarter of its share at 50 mHz, either way.

## What is left

**Neither cluster knows of the other's bookings.** That is [a limit](../docs/known-issues.md#when-the-contract-changes). The trial left three faults as known issues, and a small test of each then showed more than the trial had.

| fault | what the test showed | cure | test |
|---|---|---|---|
| **A mover's last tallies earned in its new region** | That region may have sold nothing. Homes that were due 60, 15 and 25% got 55, 0 and 45% | A parcel names the shards that its home has been in since its last tally. Each weight is filed with the shard that it was earned in, and divides that region's money | `TestAMoversTalliesEarnInTheRegionWhereItHeldItsShare` |
| **After the restore, a region kept 39 kW for 31 s after its sale had fallen to 30** | While plans were relearnt no share fell at all, until half of its lease had gone. That is inside the lease that promise 5 allows, but a change should take one check-in. A theft did the same | While they hold too much, all come down to their parts. None rises, as before | `TestAFallingSaleTakesOneCheckInAfterARestoreOrATheftToo` |
| **FCR-N left too little for FCR-D down** | We expected a held share to be safe. But one of 3,000 W fell to 816 W. A battery that lends both ways offers each side five sixths of its free power, and FCR-N grew into the last sixth. That cut the offer, which freed more, and so on. A share upwards had the same rule. Nothing was ever promised twice, so the drawn test passed | FCR-N grows only into what leaves the held share on offer | `TestTheLineTakesNothingFromAShareDownwardsAndIsKeptOutOfThatOffer` |

For movers, three other ways were reasoned about, and not built:

- **Holding up the move until the tallies are in.** That does nothing for a home that is moved while it is off line.
- **Going by a tally's era.** An era's id is a hash of its leader's clock, which two shards can share, and a restore forgets some.
- **Working it out from the stays, when pay is asked for.** A quarter-hour's weights are already added up by then, so that of the move could not be divided.

A mover's late tallies are still dated by the wall clock, and rounded to a cent apart from its others. Of a home that is moved over eight times with no tally in between, only the first seven stays and the last are kept.

## Not tried

Prequalification; a forecast with any history; retention; an upgrade; a wrong clock on a node or the meter; cover between regions, since each was its own group; an empty or a full battery; telemetry over IEC 104; and real equipment.
A backup from the trial's build did not restore with a build of twenty minutes later, since format 4 had gained a field meanwhile. The refusal said so.
