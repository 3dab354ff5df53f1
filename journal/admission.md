# Which equipment a product admits

**Today** `protocol/admission` says which equipment can meet a product, and which shares a region's equipment can fill. Shards give no share to a kind that it turns away.
The check of a sale, the preview, the forecast and the status all call the same function on the region's *pool*: its offers by kind and size. Agents of 0.1.0 are admitted only where they answer rightly.

## The problem

Four bugs had one cause. A region was reported as armed, the dip came, and the fleet lost pay with no fault at all.

| bug | what was sold | what the buyer got |
|---|---|---|
| [C770](bugs/C770-switched-loads-lose-pay-under-droop.md) | droop, partly from cars | up to 7.8% too much as frequency recovered |
| K28 | droop, mostly from large loads | under 97% of the line at half depth |
| [C290](bugs/C290-loads-hold-a-long-product-at-first.md) | half an hour, from loads | 8.1% too little by the end |
| [K59](bugs/K59-a-dip-in-a-hand-over-lost-pay.md) | 94.2 kW, from cars of 7 kW | 104% |

The planner *ranked* homes: batteries, then heaters, then cars. That made the loss rarer, but it let the worst equipment in exactly when the most had been sold, and nothing told the seller.

## The rules, and what each costs

These are the megawatts that 240,000 simulated homes can sell in the evening (`home.TestTheUsualMixSellsItsContractUnderStaticAndDroop -v`, which draws 24,000). Before, the whole offer could be sold.

| product | rule | offered | can be sold |
|---|---|---|---|
| `static` | whole loads must add up | 345 | 345 |
| `droop` | no cars | 345 | 221 |
| | and heaters for at most 15% | | 197 |
| `nordic-fcr-d-up` | batteries, as before | 339 | 165 |
| `nordic-fcr-d-up-static` | no step over 5% of the share | 326 | 326 |
| `nordic-ffr` | whole loads must add up | 362 | 362 |
| `gb-static-ffr` | only batteries | 328 | 159 |

So 180 MW still sells under both `static` and `droop`. Under droop the spare offer falls from 92% of that contract to 23%, and so does the cover that one region can give another.

The rules of size cost only small regions.

| rule | costs nothing from | below that |
|---|---|---|
| On a line that follows, no step over half of the 3% | 200 kW, for heaters of 3 kW | only batteries are sold |
| On a step, loads that fit within the tolerance can carry the share with the batteries, or all loads are needed, or all are alike | 123 kW, for cars of 7.36 kW alone | like loads sell only within 3% of their multiples, which loses under one load |
| A long timed product needs 200 batteries | about 800 mixed homes | nothing is sold without `--oversell` |

The 200 is arithmetic, and no measurement. The simulator's owners opt out of 4.6% of batteries in half an hour, and pay is lost at 8%. With 200 even shares that happens in about one response of a hundred. Real owners may differ.

The rules are worked out from a product's definition, and from three figures of the equipment: whether it is switched, how soon it resumes, and how often it stops. So a seller's own product gets its own answer, and no preset changed.
Those figures are assumed for each kind. A fourth, the time to full power, is [the home's own](speeds.md).

## Options, on the line

Each figure is the worst error in percent, with the dip 5 s after the homes were first armed, and one seed. Pay is lost over 3. The first is of five traces. The second is of `near-miss-and-hit`, which falls, recovers a little, falls again and recovers at 11 mHz a second.

| planner | 800 homes, 200 kW | 800 homes, 600 kW | 300 homes, 200 kW | heaters alone, 600 kW |
|---|---|---|---|---|
| ranking | 1.7, 0.8 | 3.1, 5.1 | 3.1, 2.6 | 2.7, 14.9 |
| no cars, and even duty | 2.7, 3.7 | 1.4, 4.9 | 1.5, 5.0 | 2.7, 15.3 |
| **no cars, and heaters take turns at a tenth** (the first figure is of two traces) | 1.3, 1.5 | 0.9, 3.0 | 1.7, 1.7 | not for sale |

**Our wrong guess** was that cars were the whole trouble, and that heaters could simply share the duty. Heaters alone were 15% over the line. One that is shed a second time [stays off for 3.6 s](droop.md), which is 40 mHz of that recovery.
The error goes with their part of the share, so we first admitted a fifth, which would sell 210 MW. That left no margin: a second reader sold 18% from heaters in a fleet that had only just booted, and got 3.3%. It is now 15%. Turning heaters away too would be safe on any trace, but batteries alone offer 168 MW, and 180 must sell.
A faster recovery after a second fall still lost pay, until [the device told a swing from a hover](droop.md#a-swing-is-no-hover). The 15% stays, for the agents of earlier releases.

So some preference survives, as a *quota*. Loads took turns at two thirds of what the product admits, and [now do so at a hundredth of the share](droop.md#more-falls-than-sheddings). They go beyond that only where batteries cannot.

## What failed

- **Refusing large steps and no more.** After a share shrank from 375 to 40 kW, the steps that were already there kept it, and left the batteries 4% of the line. No load could leave, since none was ever spare. Such a load now leaves when the region would be short by it alone.
- **Letting any recalled load fill the gap that it left.** They took turns for ever. A large step is now given only if the finer equipment offers too little, or responses leave it no room.
- **Selling a step if any of its loads add up to it.** We turned to that when the safe rule refused the guide's own sale of 30 kW from 120 loads. But the planner takes loads as they come: a second reader found that 48 of 93 such shares of twelve loads
  rested outside the tolerance. The rule is again one that holds in any order, and the guide sells 50 kW. So a few unlike loads can sell little but their whole sum.
- **Dropping a car once its static plan could not be kept.** Under a lease of 12 s a region then fell to 85%. It now takes a step on the line until it can be replaced.
- **Leaving at 98%.** One drawn schedule was then 275 W too short for 0.1 s.
- **Dropping a car as soon as its region turns to droop** was not tried. In a dip its response keeps its room, so nobody could take over. It keeps a share until it is back, and then leaves as in [a swap](swapping-products.md).
- **Cars as a last resort** were not kept. That gives the grid more when a region is oversold, but it reports power as armed that will lose its pay. The region is now short, and says what its cars would add.

Loads of a size or a number that no sale counts on still get shares when more was sold, since a pilot of one heater must work. The status then says `share_misfit`. A new cluster's first contract is such a sale, as nobody has enrolled to check it against.

The forecast's past offers of droop counted cars, and nothing says how many. So the upgrade drops them, and the forecast says `UNKNOWN` for nine days.

## Who refuses a sale

At first only the command line did, and the API's preview warned. So a script or the console could sell what would lose its pay. Now `reserve.Asked.Refusal` is the one check, and the server answers 422 unless the request has `Prearm-Oversell: true`.
That breaks scripts which book homes that are yet to come, and an earlier `prearm` with `--oversell`, so the changelog has the step. We refuse a sale that is merely too large as well: two rules would have given two answers.

The command line still calls the check itself. Until an upgrade is committed the nodes run the last release, which would take a slip of the unit in silence.
The simulator and the promise check send the header, since they sell at set times, in dips and cuts too.

The two `amend` scenarios turn to droop with the south at 1,000 W a home, which needed its cars. We first lowered those sales. They sell as much as before again, and the south has the homes for it:

| scenario | sold | the south could sell | its homes, before and now |
|---|---|---|---|
| `amend` | 36 MW | 30.0 MW | 36,000 and 48,000 |
| `small/amend` | 0.8 MW | 0.63 MW | 800 and 1,070 |

`home.TestTheAmendedScenariosHaveTheHomesForEachSale` holds every sale of both to the rules above.

## The loads' margin

A load still sheds at 5% over its rating, and the ceiling counted only the rating ([C491](bugs/C491-loads-just-over-their-ratings.md)). The trouble is that the 105% and the 97% are eight points apart, and the margin of loads alone takes five of them.
These are the tests of `shard` that each cure failed.

| cure | failed | worst of them |
|---|---|---|
| The ceiling counts 105% of each rating (variant `margin-counted`) | 11 | small regions of loads were under 97% for 9.1% of the time, where 1% is allowed, and one fell to 86.5% |
| The same, and loads hold a fifth of a share where batteries can carry the rest | more, until a test crashed | those regions have no batteries to prefer. Many tests also count on a load getting a share |
| Only the plans leave the margin, so a gap can still be filled from it | 4 | a hand-over fell to 96.8% |
| The same, but not in a hand-over, nor with loads too large for the tolerance | 2 | cover of 98.9% where 99 is asked, and load returning 8.02% over an even ramp where 8 is allowed |
| The same, nor in cover, and no load begins a turn once the margin is 2% | the same 2 | just under 99%, and 8.03% |
| The fourth, once the margin no longer fits above the aim of 102% | 0 | ordinary fleets could reach 106% |
| **The fourth, with the causes of its near misses mended; and the first, for loads that have been seen over their ratings** | 0 | |

The near misses were not the margin's doing. Any change of course showed one or another: [C491](bugs/C491-loads-just-over-their-ratings.md#the-near-misses) has them.
The margin costs no megawatts that can be sold, but a region of loads alone arms 97 to 100% of its share, and has no surplus.

## Old agents

The device code of 0.1.0 is the only one that sends telemetry without the flag `own_release`. That is in every whole request, where a program's name is in one of 64, and it also finds a maker's firmware that embeds that code.

| bug | where it is wrong | what the shard does |
|---|---|---|
| [C408](bugs/C408-a-dead-plan-answered-a-second-crossing.md) | a product whose release is under the fleet's | no share |
| [C1021](bugs/C1021-a-touch-of-49.9-hz-uses-up-fcr-d.md) | any line | no share |
| [B760](bugs/B760-a-long-activation-was-dated-from-its-end.md) | a timed response | no share |
| [B413](bugs/B413-a-tests-power-is-paid-in-a-real-event.md) | a test | it is not told, and drops one that it holds |
| [O1027](bugs/O1027-telemetry-serves-a-dead-inverters-last-power.md) | telemetry, when it cannot read its equipment | its draw counts as 0 while it says that, or gives a reason that would hide it |

That leaves it `static` in the usual band, which is what lets a fleet be upgraded under its contract. A very long dip there is still misdated, by up to 0.03 s a minute, and its record says so.
A shard used to wait for calm in the fleet's whole band if it had one such agent. That is deleted.

The first release's agent has C1021 too, under droop. Everything that it leaves out of a request is optional, so shutting it out would shut out sound firmware. The status counts such homes, and says that nobody can tell.

The agent of 0.2.0 is known only by its program's name. It plays no test ([O520](bugs/O520-a-stopped-test-is-kept-as-played.md)), and is not counted on for a turn to a longer product ([B1495](bugs/B1495-spent-homes-owe-the-next-product.md)).
