# Using the shared battery

**The problem.** Only its authors had used [the shared battery](shared-battery.md), and its figures came from before [the probe took slower batteries](speeds.md).
A tester who wrote none of it used it as an aggregator and an owner, starting from [the guide](../docs/guides/share-a-battery.md).

## What was tried

Three fleets ran side by side on real processes, with emulated inverters and Mosquitto on loopback. The right answers were worked out from the inverters' own logs of their power.

| fleet | for | what was done |
|---|---|---|
| Two clusters of five nodes, one for each direction. A home with two batteries and a home with one, behind export and import limits | 34 minutes | Schedules over HTTP and MQTT, 18 bad or odd ones, a stale one, and a retained one that had been cancelled. Self-consumption from 5.5 kW of sun to 10.5 kW of load. `lend_percent`, an opt-out, and a raised reserve. A killed leader in a dip, an agent killed and restarted in a dip, and a frozen agent. A paused and a restarted inverter, and a restarted broker. A cluster paused for over a lease, a move, a restore, and the earnings |
| One battery near its reserve, whose schedule would empty it | 30 minutes | A block of 2 kW, booked 20 minutes ahead, with a dip in it |
| One battery with self-consumption | 47 minutes | `prequalify energy` |

- **Energy.** Every record of a whole response was within 0.3% of the inverter's log. Four of them had a step of the wish land at the crossing. The home that was restarted in a dip said `cut_short`, with 11 s unmeasured.
- **After the restore** the homes sent their ten forgotten reports again, with the same energies. Once the sales were declared, the homes were paid for all but the seven forgotten minutes.
  At first they got nothing. The guide said to set the contract from a file with every region's share, but the cluster also wants its product, lease and sustain time. The guide now says so.
- **The block** was armed when it began. The battery had charged at up to 2.8 kW, and offered 139% of the sale. It earned the €2.00 that the booking had promised.
- **Money.** 3 kW at €5,000 for 878 s should earn €3.66, and earned €3.62, the agents having been restarted once. Two equal batteries earned €1.45 each, though their shares differed.
- **The energy test** passed its three rules, with an agent from before the mends. It gave at least 101% for 21 minutes, restored at 20.8%, and faded within 0.4% of its ramp.

## What was wrong

| bug | found by |
|---|---|
| [H2000](bugs/H2000-a-lag-behind-the-wish-is-reported-as-delivered.md): the lag behind a new wish was paid as a response | the authors. The emulated inverter is too quick to show it |
| [H2001](bugs/H2001-a-schedule-sent-on-the-hour-is-refused.md): a schedule that arrived on the hour was refused | sending one |
| [H2002](bugs/H2002-a-step-before-a-dip-disarms-a-slow-battery.md): a step before a dip disarmed a slow battery for good | playing H2000 with a battery that ramps, in virtual time |
| [H2003](bugs/H2003-an-owner-is-not-told-why-the-battery-charges.md): the owner was not told why the battery charged | reading the status before the block |

A wrong guess: a battery that charged for a sale checked in every 2 s, which looked like a storm in the making. A shard of one home asks that of any home with spare power.

## The figures, with today's probe

About 540 of 1,000 measured batteries now pass, where about 180 did. These are the worst hour's megawatts for three draws. [The benchmarks](../docs/benchmarks.md#shared-batteries) have the rest.

| | upwards | downwards |
|---|---|---|
| the old probe, left to their inverters | 0, 0, 0 | 0.12, 0.05, 0.03 |
| the old probe, shared | 0.71, 0.74, 0.75 | 0.57, 0.61, 0.60 |
| today's probe, left to their inverters | 0, 0, 0 | 0.39, 0.12, 0.06 |
| today's probe, shared | 2.17, 2.29, 2.28 | 1.74, 1.87, 1.81 |

So the probe gains three times by itself, and only sharing makes anything sellable upwards at the worst hour. What an owner loses hardly moved: €0.44 to €0.83 a week, against €1.61 to €1.95 earned before the aggregator's cut.
The program was built before the mends above, which change nothing in calm.

## The measured week

With three times as many batteries, a piece takes seven to ten minutes of one core, and only twelve of the 84 were played. None was played whole with the last form of H2000's mend.

| pieces | code | least deliverable | promises |
|---|---|---|---|
| `day1-04`, both ways | before H2000 | 100%, 100% | kept |
| `day1-00` and `day1-16`, both ways | its first mend | 97% to 100% | kept |
| upwards `day1-12` and `day2-20` | with ramps | 91%, 99.5% | kept |
| downwards `day2-04`, `day2-08` and `day3-12` | with ramps | 91%, 91%, 96.8% | kept |
| downwards `day2-16` | with ramps | 98.6% | **`energy` broken, by the mend.** Its first 63 minutes, which have that moment, failed too, and pass with the last form |

The last six are among those with the most crossings. A reserve of 91% passes because a region may be one home short, and 5 kW is a tenth of this sale. Why it fell that far was not traced.

## The guide's test won a race

CI waited in vain for the guide's battery to discharge at about 1,925 W, which is what a share of 3,060 W leaves. Six runs on three crowded cores all stayed at 1,700 W instead.
That is right: a battery keeps [110% of the sale](coming.md) ready, which is 3,300 W. The guide's figures had left that out.
Its test restarts the agent just before that step, and a restarted agent has its plan a few seconds before it hears of the sale again. Only a poll in those seconds could pass.
The guide now says 1.7 kW, and its test demands exactly that, of both the bound and the draw.

## What was not tried

- A step of the box's clock, or the night on which the clocks change. Real agents took a schedule whose times had three different offsets, and only `TestAScheduleSpansAChangeOfTheClocks` plays that night.
- `forecast` with a figure, since it needs nine days. It said `UNKNOWN`, and why. The check of a booking did count the battery's reach with an hour's notice, and not with half an hour's.
- One region cut off from a running cluster, on real processes. `TestManagedBatteriesAreReadyForABlock` plays that, and passed with the first mend of H2000.
- A slow battery on real processes: the emulator has no lag to set, so both of the probe's times were about 53 ms.
- MQTT over TLS, and any real inverter.

## What is left

- After a restore, `settle` tells the operator to declare the sales, even when it is the contract that has yet to be set in full. `pay` did too, [until it was mended](bugs/O2102-pay-does-not-say-why-hours-are-unpaid.md).
- An inverter that restarts looks like an owner who has taken the battery back, so its schedule waits for 10 minutes.
- Two messages with the same `issued` cannot be put in order, so the later to arrive wins, even if it is the broker's old copy.
