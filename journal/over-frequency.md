# Over-frequency

**Today** a fleet has a *side*. One that answers rises is a second cluster, which runs the same code in a mirror. A battery's agent is a member of both. [The guide](../docs/guides/both-sides.md) has the steps.

## The problem

FCR-D down paid €5.39 for a megawatt and hour in Sweden, against €5.86 upwards, and one battery can hold both at once. But everything here knew only dips: the device's activation, calm, events, the placing of reports, and the checker.

## Where the second direction lives

| | what it takes | |
|---|---|---|
| A second curve in each plan | A second offer, activation and response in the device; a second account and ledger in the shard; two kinds of event, calm and report in settlement. All of those are on the storm's path | Not built. It was our first guess, and the reason that we had refused `side: high` |
| Regions of either side in one cluster, and two ids for a battery | The device and ledger stay as they are. But there is one trace, one list of events and one order of them, by which reports are placed. Each would be kept by side | Not built. It would save the second cluster |
| **A second cluster, in a mirror** | `plan.Side`, with two functions that are their own inverses, applied where readings come in and figures go out | Chosen |

The ledger, the planner, calm, loans, placing, scoring and pay did not change by a line, so whatever has been shown of them holds for rises. A fleet that answers dips sends and stores no byte more.
The price is five more processes, a second meter, authority and backup, and a second check-in for each battery. Neither cluster knows of the other, so nothing holds a battery at the charge that would earn most from both.

We looked again at a side for each region, and left it. Homes and shards would hardly change. But the fleet has one band, one envelope, one meter's trace, one list of events and one order of them, and every shard takes every other's calm as evidence.
All of those would be kept by side, as would statements, pay, the stored books and both checkers' idea of a dip. Over 50 files read the side from the fleet or its credentials. That is a new design of settlement, and saves only processes.

A plan carries no side. The credential's envelope does, and the client checks that against its anchor, so no node can turn a home round.
A program that ignored the field would answer dips and report them as rises. So a shard gives a share only to a device that says that it mirrors.

## One battery, two devices

| | |
|---|---|
| Whichever responds has the battery, and the other withdraws its offer | Not built. The agent already treats another's command so, which made this free. But the downward reserve would be gone in every dip and for seconds after, which is when a grid overshoots |
| **The responses add up** | Chosen. Each device is shown the battery without the other's response, and the driver is sent the sum. They go opposite ways, so the sum is within the limits of both |

The site's meter sees both responses. Our first sketch gave the import limit only the device's own view, in which a dip's discharge would have looked like a quiet house. So a reading also says what was left out of it.
In the mirror an import limit is an export limit, and the house's load is its solar panels, so [that code](sites.md) serves both. The owner's reserve and the room in the battery change places.

A command may wait behind the other device's read as well as its own, so the probe counts three reads and not one. That refuses a slow serial line which would pass for one side.

## Two upward products at once

A region sells one product, and regions may differ. A bidding zone that sells two is two regions, and homes can be moved between them.
Following the guide showed that each day's auction file then had to be edited, since it names the zone. A region named after a zone and a product takes those rows.
A shard that chose a product for each home would follow the auction with no moves, but needs a floor, a budget and loans for each product. It was not built.

## Results

- In virtual time, 600 batteries answered a rise to 50.45 Hz with a worst error of 0.0%, made no event of a dip to 49.4 Hz before it, and kept every promise. So did fault schedules 1 to 20, mirrored. The checker turns the world about with a mirror of its own.
- Of measured homes, which are slower, 600 could arm only 0.26 MW downwards.
- As processes, with two clusters and one emulated inverter under `nordic-fcr-d-up-static`: a rise that came while the dip's response was easing down took the inverter from −2.1 kW to −0.6 kW. It was settled with no error.
- [The guide](../docs/guides/both-sides.md) is a test: two running clusters and one agent, with 2 kW left under the import limit and 3 kW sold each way. The inverter never drew over 2 kW, and each cluster settled only its own event.
- `prearm prequalify dynamic` played all eight tests to `prearm dev` and that agent, in 54 minutes, while the battery was armed upwards too. At 2 kW it passed rules 1 to 4 and 8 to 10.
- In Chromium the high side's pages were right but for the words *nadir* and *dip*. `device show` gave every product's plan the frequencies of `static` or `droop`. Those are mended.

No real inverter has been asked to charge. The simulator plays one fleet at a time, so the sum of two responses is tested only in the agent.
