# FCR-N: a second plan, with no dip in it

**Today** a battery can hold a *continuous* plan beside its plan for dips. It follows a symmetric line through 50 Hz for as long as its lease lasts, and then gives nothing.
Unless a figure names a test or a run, the options that lost were reasoned about, and not built.

## The problem

In a public backtest for Sweden, FCR-N earned twice what FCR-D did. We refused it, because reports, re-arming and the freeing of a silent home's room all wait for a dip to end, and FCR-N's never does.
Those rules are also where most of the project's bugs have been. So the aim was a product that uses none of them, and costs nothing in a fleet that does not sell it.

## The plan

| choice | what lost, and why |
|---|---|
| **It has its own lease, and is taken or refused by itself** | Riding on the other plan's version and lease, as a fallback does. In a dip a shard often grants no plan, and a device often refuses one, so FCR-N would have lapsed just when it was wanted. To mend that would have added cases to those rules |
| **Its version is the number of the request that it answers** | A second counter. A device takes only the reply to its newest request, and those numbers already rise across reboots and old disks. So there is no new jump to bound, and no floor to raise after a restore |
| **It names a product, and the device has the line** | Sending the curve. The envelope would then have had to bound slopes. A new continuous product now needs new firmware, but there are two in Europe |
| **An envelope names one product, and only by a widening** | A set. No grid buys both, and with one product an account needs one pool. The name is in the widening's flags, which older firmware ignores. It would refuse a further field, and so lose the rest of the widening |
| **A home offers only the room that it was told to keep** (`Room`) | Offering all free room to both plans. One reply could then grant the same watts twice, unless the planner for dips learnt of the other plan. Growth now takes two check-ins, which a sale's notice hides |
| **A storm says nothing of it** | Renewing both plans in every request. A re-arming home leaves it out unless half of its lease has gone, or it can hold less. A test compares the storm's bytes with and without |
| **No lease is cut at a block's edge** | That would end all plans at once. Homes change as they check in, within 25 s, and the buyer allows 60 s for 63% of a step |
| **It is sold from the cluster that answers a fall** | Half from each side's. Two clusters would have had to agree on one symmetric share |
| **Its sales are a list of their own** | A second product in each block. Every reader of a contract takes its shares to be those of dips |

FCR-N's terms are from the Nordic operators' requirements. Continental FCR's deadband and speed are from its operators' pages, and its endurance and kept power from summaries. Its thresholds for restoring are our own.

## Shares

Package [`room`](../internal/core/room) has three totals for each shard, which only rise, and one rule. A block, a split and a cut-off region only change what each shard should have.
In 300 drawn runs of 2,000 steps, with messages lost, late and repeated, no shard had plans beyond what its lender counted, and nothing grew beyond a limit.

The rule holds [for the whole fleet](bugs/C3400-fcr-n-was-armed-twice-between-groups.md), and a smaller sale is [proposed before it is recorded](bugs/D3800-a-smaller-sale-of-fcr-n-was-never-obeyed.md).

A silent shard holds what it held. Letting room expire would free it with no witnesses, but then losing the fleet group would end all FCR-N, where losing a shard ends a part. So room is forfeited only on [the witnesses' proof](share-leases.md).

**Should the rollout of event products follow? Not on this evidence.** The account is small here because a continuous plan ends with its lease, and there is one product. Events have responses that outlast leases, and turns between products.
A model of the account with those needed a shared pool, three more rules and pacing, and in one change of a hundred the reserve still sagged to 92%.

## Tallies

A home keeps one for each quarter-hour, writes it down at each renewal, and sends those that have ended at a moment that its id fixes. They are signed and proved as reports are.

| choice | what lost, and why |
|---|---|
| **Copies are dropped when a record is made** | Dropping them when they are saved, as for reports. That needs state for each home, which must follow a move and survive a restore. A copy comes only after a lost reply, and a quota bounds them |
| **Figures are mean watts over the whole quarter-hour** | Joules, which take a byte or two more each. Means of several boots still add up |
| **A shard collects 32 kB before it deposits them** | A deposit for each entry. Most would hold one home, and the archive's keys would nearly double it |
| **A home with 192 unsaved tallies takes no more plans** | Dropping or merging the oldest. It can only get there if a cluster grants plans and saves nothing |
| **A tally that straddles two true quarter-hours is `unplaced`** | Dividing it by time. Frequency is not even over a quarter-hour, so the parts would be made up. A cluster whose clock is over 4 s from the meter's has only such records |

With every figure drawn afresh for each quarter-hour, a tally takes 17.6 bytes in its page. That is 0.67 TB for 13 months of a million homes, where the first design had 1.2 TB.

A power cut loses the tallying since the last renewal, up to 25 s, and the record's length shows it. After a restore a home sends its last 96 tallies again, which is a day. Older ones that the backup lacks are `missing`.

## The measured log

Each check-in has the seconds since the last, at about two bytes each. The shard adds them up, and keeps no home's own. A second stays open for five minutes, and is a gap if its readings cover under 97% of the floor.

- **Traces are not signed.** That would put a signature on every renewal. No pay depends on them, but a stolen node can falsify the log until it is replaced.
- **A second that a home dated by the last leader stays in that leader's era,** and the parts are [added when the log is read](bugs/L3555-the-log-lost-what-homes-dated-by-a-dead-leader.md).
- **The baseline includes any response to a dip.** So the log shows FCR-N alone, as an event's report shows FCR-D alone. One cluster does not know what the other side's asked for.
- **A second is right if the line asked for that power within the product's speed.** Against the same second of the meter, a fleet that is two seconds late would be blamed for what the buyer allows.

## The books

A shard keeps them in [`quarters`](../internal/core/quarters), which is one byte of its snapshot until a home speaks of the product. The fleet group keeps past sales and each second's frequency in its *almanac*.

| choice | what lost, and why |
|---|---|
| **A tally's weight for pay is worked out as it is saved** | Dividing money by the records, which the first plan did. One home's month would then read all of its shard's tallies, 2.6 GB. Weights are filed as offers are, so the same code divides both |
| **A home is paid for each second once, by a mark in time** | Dropping copies by their numbers. A rolled-back disk uses numbers again, and a liar can make up as many as it likes. The mark is in the cluster's time with its steps back taken out, and goes with a home that moves |
| **A restore lets the mark leave one hole** | A plain mark. A home sends its newest tallies before it learns of the restore, so the older ones that it then sends again would have looked like copies |
| **An error of 5% of the share costs a home nothing** | The plain part, 1 − error ÷ owed. Homes with no share count in full, so every sound battery would have lost by being given one |
| **A tally with no date at all is `unplaced` only in the quarter-hour that it names** | Doubting every quarter-hour that it could be in, which is all of them. One tally from a forgotten era would have spoilt all of its home's records |
| **The long trace is a tape of what was done to the meter's own trace** | Taking samples as they are posted. The meter moves, replaces and refuses samples by many rules, and the tape follows them all with four calls. It is only ever added to, so a correction needs no old page |
| **The meter's readings of the nodes' clocks are filed with it** | Relying on those in the state. They are thinned out within weeks, and a clock may drift 0.1%, so with no reading within a quarter-hour an old log would have turned into gaps |
| **A shard that does not answer fails the request** | A gap. A file for the grid operator would then depend on the moment at which it was saved. Only the alarm takes silence for a gap |

The floor is noted at each entry, for the time since the one before. So a shard that was down until its leases ended would have logged "nothing armed, nothing given", when its homes gave power for two minutes more. Such seconds are marked as gaps, and earn nothing.

With weights, the rolls of who held a share and the archive's keys, a home's quarter-hour takes 19.9 bytes. That is **0.75 TB** for 13 months of a million homes, on each replica (`TestThirteenMonthsOfAMillionHomesTakeUnderATerabyte`, with 2,000 homes and drawn figures).
The log does not grow with the homes, and was not measured. An hour of the trace takes under 5.5 kB, besides its readings of clocks.

Reading the code for offers showed a fault in the money for dips: it asked only the shards that a region was founded with, so homes in any later one earned nothing. `TestHomesInAShardThatCameOfASplitEarnAsMuchAsOlderOnes` holds the fix.

**Not done.**

- What was armed in a time that a restore forgot is not rebuilt from the tallies, and a past sale cannot be declared. That time is `undecided` for good.
- `prearm salvage` writes forgotten tallies out, but `device resave` does not save them again.
- The log is not in a retention export. It is deleted fourteen months after the tallies.

## The cluster

Package [`continuous`](../internal/core/continuous) is a shard's ledger and planner, in about 500 lines. It has the same [two sums and two clocks](lease-arithmetic.md) as the other ledger, and none of its rules for responses.
Figures here are from its tests, in which 300 model batteries check in every 15 to 25 s.

| choice | what lost, and why |
|---|---|
| **A plan says apart what power to keep free, and what charge to have** | One figure for both, as first designed. Charge needs 2 h 20 min of notice, so a battery would have sold less FCR-D for that long before each hour of FCR-N. Power is now kept from a minute before |
| **A share goes by reach, and whoever checks in fills a gap** | Going by offers, which we built first. Offers follow the sale, so as it halved, the later homes' parts grew: 26 s later they held 125% of it. By reach they hold under 102% |
| **Homes that can fill their rooms divide what the others lack** | Rooms by reach alone, which we built first. A home offers no more than its room, so empty batteries blocked charged ones. In the first run of the whole simulator, 70 homes held 57% of 30 kW while the charged ones had power to spare |
| **A cut that does not yet fit under the ceiling gets only the rest of the lease** | Cutting each home to what fits. As a sale halves, the first half of the homes would lose everything, and the floor would undershoot by the acknowledgements that were on their way |
| **A home's first request gets no plan** | Granting at once, which we built first. The first homes to be heard seemed to be the only ones, kept all their power from dips, and took the whole sale. Two minutes later some homes still had none. Arming from cold now takes a third check-in |
| **An assignment has its account already recalled, as though every shard were silent** | A limit for the region. Two shards could each have been under it, and together over the sale, while the fleet group was away. This is the same `Move`, so there is no second rule |
| **Accounts outlast an epoch** | Beginning each at zero. Every home would have been cut to nothing before the first loan, and could not have risen until the fleet had relearnt. A backup's accounts still divide the sale |
| **A lapse reaches the fleet group in the takers' summaries** | Asking the witnesses. Only a node that leads a shard does that. A shard grants only under the series that the lender knows, and no waiver lengthens its plans, since a waiver does not bind the witnesses |
| **Deadlines are rounded to 250 ms, and swept when the first is due** | A wheel. A sweep that finds nothing changes nothing, so there is no timer in the snapshot |
| **The floor dates a plan from when it was sent** | Adding the time for which the home has held it, as the other ledger does. That is one more field in each request. It costs a silent home's floor about 20 s more, and costs nothing while homes are heard |

Once a sale has settled, ten minutes of calm ask for no acknowledgement, and the floor never falls under the sale. A fifth of the homes can leave at once with the floor over 97%.

**Found on the way.** A gateway keeps replies of up to 63 bytes, and learnt nothing from a longer one, not even its number. That was rare, but a continuous plan adds about 20 bytes to every renewal. It now keeps the number, and the shard repeats the reply.

**What it lacks.** A dead shard's room is freed only by a lapse of its share for dips, so a fleet that sells nothing else waits for the shard. A lease with nothing at stake never lapses, and the takers' rules all count on that, so this is [a limit](../docs/known-issues.md#after-faults).

**Not yet measured.**

- What lending costs with hundreds of regions. Each step that moves room is a new fleet config, up to twice a second while a region is short, and each assignment works out a `Move` for its whole group.

## Beside a sale for dips

In the real week's most one-sided 16 minutes, 58 batteries of 6.4 kWh sold 97 kW each of FCR-N and FCR-D. FCR-D sagged to 65% for 50 s. We suspected the two minutes' notice, and the charge. A trace of every home's two offers showed that it was neither.
Frequency passed 50.1 Hz, so baselines stood still, and some homes could not fill their rooms. The others were asked for more, and the rooms grew from 107 to 116 kW. A home took all of its room off its offer for dips, even below the share that it held.
**In a small store a watt of room costs 4.8 W of FCR-D,** which is two hours against 25 minutes. So 9 kW of room, which nobody used, cost 42 kW.

| choice | what lost, and why |
|---|---|
| **A share for dips stays on offer, whatever the room.** The planner for dips then sees a home that is fuller than the rest, and moves its share by its usual rules | A second figure in each request, for what the home would like to hold. That planner would have had to learn of FCR-N |
| **Room beyond 101% of the sale is at most a fifth of the surplus for dips.** The two then divide what is spare | Always 110%, with cover. When both sales began at once, 103 batteries offered 100 kW for a sale of 190 kW of FCR-D. With this rule, at 102%, they offered 172 kW. A switch between two sizes would swing, since each size calls for the other |
| **A booking is checked by the stores as well as by power** | Power alone, which we built first. For 1,000 small batteries it left 2 MW for dips, where their stores leave 0.4. The stores are known only by the reach, which leaves out the cushions, so the check is about 6% too careful |

In `TestFCRNTakesNothingFromAShareForDips`, FCR-D falls to 58% with neither of the first two rules, and stays over 97% with either. Only the first holds for a sale that does not fit.
In a fleet that is sold out, a home that comes back from an opt-out can take 5 kW for dips before it has any room, and keeps that. FCR-N is then the one that is short.

**A cut-off region.** 119 batteries sold 100 kW, and the region with 30 kW of it was cut off for four minutes. Its shard was small, so all of its leases ended within 4 s, which is the worst case.
The fleet fell to 74%, and was under 97% for 9 s in all, of which about 2 s came as the room went back. That was one run in virtual time. FCR-D was covered just as far with FCR-N as without.

## The real week

`TestFCRNIsFollowedThroughAMeasuredWeek` plays pieces of four hours, and sells the last 146 minutes of each. About 105 batteries each sell 1.8 kW of FCR-N and of FCR-D. A piece takes 6 to 12 minutes of a core.
**We played 14 of the 42 pieces, so 34 hours were sold, which is 20% of the week.** They include the six in which frequency drifts furthest one way. Each piece starts afresh, so nothing shows a drift of over 146 minutes.

| stores | pieces | FCR-N held | error | FCR-D at its least |
|---|---|---|---|---|
| 5 to 15 kWh, as in the model that sold 2.0 MW | 14 | 100.00% in each | 0.02 to 0.12% | 99.5% |
| 6.4 kWh, with rooms of at least 102% | 5 | 36, 60, 68, 93 and 100% | at most 0.26% | 85% |

**So 1.8 MW of each from 1,000 batteries needs the model's stores.** The test first had the measured homes' 6.4 kWh. One of those has 4.5 kWh to sell, which holds 1.85 kW of each with nothing to spare, and 2% of owners are opted out. The check of a booking allows such a fleet about 1.7 kW of each.

What the pieces found:

- A battery that was discharging to make room for the line let that fall in a dip, by 25 W every 12 s, which undid a part of its response. That discharge now stands still.
- The first checker asked for a record from a home that had opted out just before the quarter-hour. The plan that ends a share has no lease, so no request names it.
- Two pieces had a quarter-hour recorded 3 and 4% short in one direction, before tallies went by the way that the battery was told. Both then passed: one whole, and one as far as that quarter-hour.
- **Two pieces once broke `energy` in a dip that barely passed 49.9 Hz.** One home was settled for 38 J and gave 16 J, and one fleet was scored on 43 W where 28 W were allowed. Neither came again on later code, but goroutines run freely in these runs, and we did not trace the cause.

## The home

The line is one more term of [the battery's sum](shared-battery.md). It is inside the baseline of each side's device, so neither device learnt anything of it.
In package `battery`'s tests, one lossless battery of 5 kW and 10 kWh holds 1.8 kW each of FCR-N, FCR-D up and FCR-D down, and its reports of a dip and a rise are within 2%.
A simulated home's, of 6.4 kWh, has a reach of 2.1 kW with nothing else sold, and 59 in 100 of them offered it.

| choice | what lost, and why |
|---|---|
| **A share that is held stays on offer until it fades. More needs 30 minutes each way** | Offering only what has its whole hour. The charge is meant to wander down to half of that, so shares would have moved all the time |
| **FCR-D's held share is offered from all of the energy** | Taking FCR-N's hour off first. FCR-D's energy lies beneath, so every low quarter-hour would have disarmed it for nothing |
| **Only the part of a coming share that is not held is got ready, and by no more than that part's power** | Keeping all of it ready, which takes back each response as it is given. We first built the opposite, and stopped getting ready once any share was held. An empty battery then took a share of 1 W, and still had 1 W three hours later |
| **The command follows a tenth of the share at once, and less once a second** | Each reading, which is 20 writes a second to an inverter |
| **The line has its own offset, taken only near 50 Hz** | The one for dips, which follows any steady error of up to 5%. A battery that gave 95% would have logged 100% |
| **A battery that stops short offers only what it gave, for 15 minutes** | Forgetting that when it obeys again, which we built first. One that took only 600 W of 1,620 was offering its full 3,732 W again within 20 s |
| **The owner must turn it on** | On by default. Whoever lent a battery for rare dips did not agree to cycle it all day |

A first bound on what the owner lends also counted charging against the offer for dips, which fell from 1,800 W to 1,647 W while the battery restored. It now bounds only the response.

**Whose power a reading is.** One meter reads the line and a dip's response as one. The first runs had reports that lacked up to 5% of a home's energy.
In one home's history the share rose twice in a dip, by over 200 W, and the inverter took 0.5 s each time. Its baseline had the line as commanded, so its response of 73 W read as nothing meanwhile, and its report lacked just those 73 J.
Now a *trail* keeps the commands that the battery may still be obeying. A reading is placed at the nearest, or between two, and that command's parts say what is whose, in the report and in the log alike.

| choice | what lost, and why |
|---|---|
| **A trail of commands, for batteries with a line** | Following the line's lag as a wish's is, which was our guess. That follows one step, and only against the response, since it is there to prevent too much credit. The line steps many times a second, either way. The log had a third rule, the range of the last 3 to 6 s, and the trail replaces it |
| **The product was mended** | An allowance in the checker, which did not cover every case. A truth that took the line as commanded, under which the second checker broke `act` |
| **A miss is shared by how far each product has moved since the offset was taken** | Counting all of it in both, as at first. With a gain of 96% and 1,800 W on the line, a response of 288 W was reported as 216 W. With 104% both were overpaid |

With a share that steps by up to 2 kW every 15 s, a response of 200 W is credited exactly if the battery is 2.4 s or 9 s late. It is 0.1% short with 10 W of noise, and 0.3% if the battery also ramps (`TestASlowOrNoisyBatteryHasItsPowerSplitRightly`).
The agent had the same fault, and reported 2,200 W of 3,000 W at a reading after its share rose. It shares the cure, on both sides.

**Two fleets.** The one that answers rises hears nothing of a continuous plan, and need not. Every acknowledgement carries an offer that allows for all that the battery then holds, so whichever plan comes second is counted only as far as it fits.
`TestNoWattOrWattHourIsPromisedTwice` draws 100 batteries, with fleets that change their wants, cross their replies and are cut off. At every tick, all that they count on must fit the power, the charge and the store. Each of four terms that we took out of the offers made it fail.
It also found a fault. A held share for events stayed on offer with half a cushion more, so each grant raised the next offer by 120 W, until the line had 3 minutes of charge. The margin is now half a watt.

**Prequalification.**

| choice | what lost, and why |
|---|---|
| **Only the continuous plan follows the signal** | Playing it to the whole device. The test of energy goes to 49.89 Hz, which would have activated FCR-D, and disarmed the region for hours. The flag is a field of its own, so older firmware refuses such a test |
| **The test of energy is two halves, each from the threshold of restoring** | The operators' one signal of three hours. No home plays one of over an hour (promise 9), and they allow a start at the threshold |
| **In it, the log's baseline leaves out the restoring** | Reading that from telemetry, as for FCR-D. A fleet that answers only falls is told nothing of restoring downwards. The operators' formula is for the sum anyway |
| **In it, each battery gives its share's part of one make-believe slice** | A make-believe store for each share, which we built first. Two fifths of the batteries got their shares only during the test, with stores that had drained unrestored. The fleet faded early, and was 33% from the formula |

In `TestManagedBatteriesPassTheProgrammesOfFCRN`, 100 simulated homes with 15 kW passed the steps at 100.1 and 100.4%, stability at 0.96 against a least of 0.41, and performance at 0.50 of its bound. That was one run.
Both halves of its test of energy pass too. In three runs they gave 24.9 to 25.1 minutes before fading. The high half was within 1.0% of the formula. The low one, which is played second, was up to 5.4% from it before fading, against our limit of 6%, and we have not traced why. It took two fixes:

- **The fleet was 13% from the formula.** It gave 0.61 of its share where 0.56 was due. We guessed that full batteries had withdrawn their shares, but the two halves were alike to 0.01, and all of the sale was held. About 15% of the batteries were restoring their true stores as the test began, and went on. That took the make-believe store under its other threshold, so both sides restored, and cancelled. A drill now begins with neither (`TestADrillForgetsThatTheTrueStoreWasBeingRestored`).
- **The second half was played again and again, for a gap of one second.** A home sets its trace's clock once that is half a second from the cluster's, and half the time that skipped a second. The cluster's clock had drifted, so all homes did it within ten minutes, and two of 62 in one second make a gap. The home now traces the second that it passes (`TestADriftingClockLeavesNoGapInTheTrace`).

**What it lacks.**

- It has never run a real inverter, and the agent's tests of it are in virtual time, with a model battery.
- While a battery follows the line, the agent seldom judges its speed in a dip, since its baseline has only just moved.
- While commands are changing, an error of gain cannot be told from a lag. It then goes to whichever product moved, up to the size of its last steps. No simulated fleet has such an error.
- The operator of a fleet that answers rises sees that a battery's offer has fallen, and is not told that FCR-N is why.
- `prequalify` compares the nodes' wall clocks with the meter's. Homes play by a shard's time, which follows its leader's monotonic clock, and may part from the wall clock by a second. If nothing steers that clock, a sine's phase can be out by as much. We saw that drift in virtual time, and no wrong verdict.
- The test of energy has no columns for restoring or fading, and there is no programme for continental FCR.
- With a day of tallies the agent's state may take two pages of flash at each renewal. That wear was not measured.

## The judges

Both checkers read the same new records, and share no code. [The checker's page](../internal/sim/check/README.md#a-continuous-product) has the rules.

| choice | what lost, and why |
|---|---|
| **Each change of a battery's true power is recorded** | Sums by quarter-hour, which are smaller. The host would then have done the checker's arithmetic, and neither the log nor the end of a lease could be judged. It takes about 20 bytes a second for each home |
| **A scenario may begin with half-full batteries** | Giving every run half an hour of notice. A simulated minute costs about 4 s of processor, however few the homes. `scenarios/fcr-n.yaml` and the week do give notice |
| **A schedule with a wrong clock has one long sale** | A change of sale in its dip, as the others have. A sale begins by the cluster's clock, so nothing could say when it was due |

**What the first runs found.**

- Empty batteries blocked charged ones, so 70 homes held 57% of a small sale. The cluster's section has the fix.
- The log showed 1,650 W from a share of 81 W. A reading's baseline was the commanded one, which the inverter had yet to reach. The home's trail has the fix (`TestALagBehindTheWishIsNoPartOfTheLine`).
- When the line moved in a dip, an event's report lacked up to 5% of its home's energy. That failed `TestTheScenarioOfFCRN`, and seeds 4 and 9 of `TestContinuousSchedules`. All three pass with the trail, and no checker was changed.
- We first took 11 MB a day for this product's cost. That was a shard of 40 homes, in which any home with spare power for dips checks in every 2 s. In one of 400, a home that sells it uses **1.83 MB a day**, with IPv4 and UDP headers and without tallies (`TestFCRNTakesUnderTwoMegabytesADay`).

| run, in virtual time | held | error | other figures |
|---|---|---|---|
| `scenarios/fcr-n.yaml` | 99.6% | 0.34% | plans at most 102.0%; 96.6% logged; records 0.05% under the true energy |
| a restore in the sale's fourth minute | 100% | 0.21% | no record missing; 54% logged |

**A hundred schedules.** Of seeds 1 to 100 of `TestContinuousSchedules`, 44 have a wrong clock, 27 a cut, 26 a move, 24 reboots of homes, 23 a change of sale in a dip, 21 liars and 19 an upgrade. `TestFCRNOutlastsARestore` has the restore.

| sweep, under order 1 | played | failed | why |
|---|---|---|---|
| before the trail | 37 | 16 | all on `energy`, by the third finding above |
| with the trail | 100 | 1 | seed 87, by the checker's mistake |
| with the fixes to rooms | 43 | 2 | that, and seed 80 |
| with tallies rounded once | 100 | 2 | seeds 27 and 59, by one more of the checker's mistakes. Their histories pass now |

- **Seed 80 lacked 9% of a small upward energy.** Each change of leader begins a tally, and each tally was rounded to a whole watt of the quarter-hour, which is 900 J. So tallies of a few seconds lost all of theirs, in every home alike. A tally now takes over the remainder of the one before, and the fleet's figure went from 223 to 250 kJ, of a true 245.
  We guessed wrong twice. Rounding once could not explain a home with 4 W for 5.4. Then we blamed the sensor's noise, which turned the setpoint's sign while the battery's command stood still. A tally now goes by the command, but that was only 3 kJ of the 22, and the schedule passed by luck.
- **Seed 87 judged a single tally**, by the mean error of rounding where its worst was due. And on real processes, the checker gave a region of 7,000 homes only a small one's time to send its tallies. Seeds 27 and 59 held the last homes' log to a few watts, though a trace goes by 10 W. All three are mended.
- A kept schedule costs CI three plays of half a minute. So it plays 9 and 80, and the audit plays the other seventeen.
- Each of the four planted bugs, by itself, breaks its own rule. The second checker passed every tenth seed, and `scenarios/fcr-n.yaml`.

**The wait in a storm.** `scenarios/busy-fcr-n.yaml` ran at `--scale 0.2 --node-cores 1 --hosts 4`, which is 149,240 homes, of which about 79,000 sold FCR-N. Each seed ran with and without it at the same time, on the halves of 32 cores, which swapped for the second.

| seed | p99 after each dip, with FCR-N, s | without | the mean grew by | nodes' cores between dips, with and without |
|---|---|---|---|---|
| 701 | 3.34, 2.90, 2.84, 2.98 | 3.13, 2.71, 2.81, 2.84 | 5% | 0.94, 0.85 |
| 702 | 3.00, 2.60, 2.87, 2.79 | 2.93, 2.92, 3.08, 2.85 | −4% | 0.95, 0.89 |
| 703 | 3.12, 3.06, 2.87, 2.85 | 2.92, 2.40, 2.46, 2.51 | **16%** | 0.90, 0.82 |

That is **5%** in all, against a target of under a tenth, but the pairs differ by more than that. The first run with FCR-N [broke a promise](#one-record-in-two-million), so by the checker's rule its waits do not count. The other two give 5% as well.
The scenario has only 20 of `busy`'s regions and four of its dips. With all 100, the simulator took minutes to fetch the books, a region at a time.

[Later runs](timing-new-features.md#the-wait-with-fcr-n) took turns.

**Open.**

- **Only 14 of the week's 42 pieces have been played:** see [the real week](#the-real-week).
- A few responses are still [credited wrongly](#one-record-in-two-million).
- The witness does not look for tallies on the disks. Only [one trial](trying-fcr-n.md) has used real processes, or sold FCR-D downwards beside FCR-N. The drawn upgrades are from this format to a made-up next one.

## One record in two million

One event's record in three runs of `busy-fcr-n` had 7,414 J of a true 8,047, where the checker allows 349. The runs had 1.8 million records. It was in the first dip, and its history was not kept.
So we drew dips for one simulated battery, with a stand-in for its device (`TestEveryDrawnResponseIsCreditedRightlyBesideALine`). Its share changes every 3 s and its home's load every 10 s, which is far harsher than a fleet. That found two faults.

- **The trail began with the first share.** So it lacked any command that was on its way just then, and the response's power was taken for the line's until the battery had caught up. The trail is now kept whenever a battery may serve a continuous product.
- **Of two commands with the same draw, the earlier was taken for 3 s,** even if the battery had skipped it. That happens when the line falls by just what the response rises. Now the later is taken once it is as old as the battery's last delay. We first learnt that delay from the doubtful reading too, which made it too long.

| of 100,000 drawn dips | outside the checker's allowance |
|---|---|
| before | 238 |
| with the trail kept | 43 |
| and with the delay | 27, by up to 164 J |

Either could lose 633 J. The first fits best: homes were still getting their first shares in that dip, and 1,200 W for half a second is about that much. **That is an inference,** since the record cannot be played again.
The remaining 27 were [mended later](bugs/K3002-two-commands-of-the-same-draw.md). With a noisy meter, commands of nearly the same draw are as hard to tell apart, and the test has no noise.

It does not explain [the real week's two small failures](#the-real-week). Both were too much credit, and the test found that even with no continuous product, once in 30,000 dips: 4,126 J for 3,930. We did not trace it.
