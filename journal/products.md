# Products as data

**Today** a curve carries its product's frequencies, and the whole fleet shares one *band* in which activations begin and end. A response, and the evidence that it is over, go by [its own product's levels](bugs/C408-a-dead-plan-answered-a-second-crossing.md). [The guide](../docs/guides/sell.md) has the presets.

## The problem

We read the rules of thirteen products. None triggers at a fixed 49.8 Hz, and ours was constants in 24 files. An aggregator also sells different products in different regions in one hour.

## Where the rules travel

| | cost | |
|---|---|---|
| A checksum in each request, and the rules in the reply to a wrong one | 6 bytes | Built once, in [the shelved work](shelved-work.md). A home could change rules only with a plan of no watts, so a change of product emptied the reserve for up to three check-in periods |
| A number in each curve, and a table in the credential | 1 byte | Not built. No product could be added without a visit |
| **The rules in each curve** | none for `static` and `droop`; 7 bytes a curve otherwise | Chosen |

The earlier attempt had rejected the last because "every account would need its product". That was a wrong guess: the rules are six bytes, and `plan.Curve` had six of padding. So no account grew.
`Curve.At` needs no context, a report says what it was under, and the ledger tells products apart by comparing curves, as [products share only watts](products-share-watts.md) needs.

## What a dip is, with two products at once

| | |
|---|---|
| Each product has its own activations | Events, evidence of calm and the placing of reports would each be kept by product, and an FFR home would be `missing` from most FCR-D events. Not built |
| **One band for the fleet, from the envelope** | Chosen. A deeper product waits inside the activation, as a step deep in the droop staircase always has. Placing, storms and calm did not change |

The price is that a fleet which may sell FCR-D reports every dip to 49.9 Hz, even in hours when it sells only FFR. A band that followed the schedule would save those reports, but homes would disagree on it for a lease at every change.
Putting the band in the meter's struct took the device's hot fields from 59 bytes to 67, and a test noticed. It is two bytes after the flags.

## Responses that last a set time

FFR holds whatever frequency does. The earlier attempt let frequency *count as low* in every home for that long. Now only a home that responds stays activated, so the others re-arm at once. But they then vote for calm while it responds.
So the ledger ignores calm until it has lasted for the whole time, which it pieces together from overlapping polls. Under `gb-static-ffr` a cut-off region's power therefore moves only after 31 minutes of calm.

What this loses: a home that drops out after frequency has recovered is not replaced. We first wrote that keeping the spare homes activated would cure that. It cannot: a home that began then would begin above its trigger, which promise 9 forbids.
So the surplus must be armed beforehand, and promise 5 allows 5%. These are the worst errors under `gb-static-ffr`, for 600 homes and 0.2 MW in virtual time, with households at twice their real pace:

| | seed 1 | 2 | 3 |
|---|---|---|---|
| plans at 102%, as for other products | 6.6% | 9.3% | 13.8% |
| **plans at 104.9%** | 1.8% | 6.7% | 8.2% |
| the same, with only batteries; only heaters; only chargers | | | 0.0%; 8.5%; 13.5% |
| the same, with households at their real pace | | | 0.0% |

The test's own seed went from 4.4% to 0.7%, which alone would have looked like a cure. The preset now allows 20% over. That is our guess, since we found no limit on over-delivery in that service's terms.
A full ceiling leaves less room to fill a gap. The least deliverable power was 101%, 97% and 95% with it, and 99%, 99% and 96% without; one charger is 3.7%.

### Choosing homes that last

A full ceiling also stopped the planner's rotation, since the plans were never over its low mark. So whichever loads came first kept their shares. These are the worst errors of six seeds, sorted, in the same fleet. Goroutines ran freely, one run each.

| the dip comes 5 s after arming | | over 3% |
|---|---|---|
| as above | 0, 4.2, 6.5, 8.1, 10.7, 11.9% | 5 of 6 |
| a load gives up its share if batteries can carry it, and the target is covered without it | 0, 0, 0.2, 0.5, 3.7, 6.4% | 2 |
| and batteries are cut to near their even parts | 7.5 and 7.8%, in the two seeds that had failed | 2 of 2 |
| **but only once the loads have left; and no load takes a gap that batteries will fill** | 0, 0, 1.3, 2.2, 4.7, 6.6% | 2 |
| the same, with the dip at 65 s | 0% in all six | 0 |

We guessed that the second row's failures were batteries at their whole offers, running down. They were loads: in the third row those still held 60 and 82 kW, since the batteries' cuts took the surplus that loads need to leave by.
The first row was not played with the dip at 65 s, and evening the batteries has shown no gain by itself. The first minute is [C290](bugs/C290-loads-hold-a-long-product-at-first.md).

### How long the event lasts

An event used to run for the endurance from the crossing, if the product was sold at that moment. New fault schedules broke that three ways.

| found | cause | mended |
|---|---|---|
| Homes were paid up to 20% short, and were `unplaced` in the next dip | FFR's sale had ended 0.1 s before the crossing, but homes still held its plans. That can happen at the end of any hour | A timed product counts until a lease after its sale |
| By reading: the same, for a home that takes its plan while frequency is already low | It responds for the whole endurance from then | The endurance counts from the last moment under the trigger |
| A dip was lengthened, though FFR was sold only after it | The nodes' clocks were wrong, and dated the sale | The meter's time dates it, since the trace goes by that |

The other way was to pay each timed report in full in the event where it began. That needs a new status for a home that is still responding in the next event, and was not built.
The checker was wrong too: it took a contract to be sold from the instant at which the operator's call began.

## Widening

The authority signs the new limits, and shards pass that on. Credentials keep the first envelope, so the client's check of them stands, and a new home learns the widening as an old one does.
The command signs only what it was told on its command line. Starting from the cluster's present envelope would have let a stolen node have anything signed.

## Results

In virtual time, 1,000 to 1,800 homes, one seed: each of the four presets, a latch at 60 Hz, and two pairs side by side keep every promise. All score within 3%.
Static FCR-D in two regions of only 100 kW, where one charger is 7%, scored 4.3% in one run of two.
Fault schedules 1 to 16, with each region changing product twice, passed at the first try. So did 1 to 20 once regions also stood down.

On measured traces, 500 homes keep every promise in 16 runs: the four upward presets on Great Britain's power cut, a Nordic loss and the Iberian collapse; both kinds of FCR-D in an ordinary hour; a latch on the 60 Hz recording; and FCR-D down in the overshoot after that power cut.
One run showed `nordic-ffr` 7% short for minutes, with every plan in place. The simulator was wrong: it asked whether a home could last for the contract's 15 minutes, and not the product's 30 s. It had been too lenient with the longer products for the same reason.

[Over-frequency](over-frequency.md) has a page of its own.

## What is reported during a change

Only the new product's plans count as armed, so the figure fell to zero at each change, with a critical alarm. Counting the old plans in it would be false: an FCR-D plan does not hold for FFR's 30 s.
So they are reported beside it, and the alarm waits for a minute, as its Prometheus rule does, if the two cover the contract. As 400 homes turned from `static` to `nordic-ffr` on running nodes, which took 22 s, their sum never fell under 101%.

## A change of product as loads come back

A shard that is over a smaller share gives its plans to the homes that are restored last, and only if the response covers the new curve. No curve covers one with other rules.
So a region that halved its share and changed product just after a dip had no plan with a share for 18 s, until the old responses had fallen under the new ceiling. After the release, such a curve now needs only to be no larger in watts.
In virtual time 1,200 homes then fell no lower than 95.6% on turning to `nordic-ffr`, which is 97% less one device's rating. On turning to `nordic-fcr-d-up-static` they fell to 93% for some seconds: we take it that loads which cannot last 31 minutes hold room until they are restored.
