# C408: a dead plan answered a second crossing

An agent of 0.1.0 now gets no share where its product's release is under the fleet's, and no shard keeps room for it: see [admission](../admission.md).

Fixed. A tester of the reserve let frequency rest at 49.93 Hz after a dip, in a fleet whose envelope allowed FCR-D. All static load came back. One region was then cut off, and another disarmed.
When frequency crossed 49.8 Hz again, 85 s later, each gave its whole old share of 150 kW, while both were reported as 0 W armed.

## The cause

[One band served every product.](../products.md#what-a-dip-is-with-two-products-at-once) An activation had one response, and ended only at 49.95 Hz. At its own release a response merely fell to 0 W, and could rise again by its old curve.
The same band was the only one in which calm was judged, by homes that could not all see it. [H431](H431-one-response-under-49.95-hz.md), [H438](H438-old-agents-voted-a-shallow-dip-away.md), [C413](C413-no-hand-over-at-49.94-hz.md) and [K62](K62-an-offline-home-held-its-share.md) have that cause too.

Both checkers had copied the rule of one response for each activation, and no test dipped twice without coming back to 50 Hz.

## The fix

**In the home.** Activations, reports and events keep to the fleet's band. Within an activation, `followOwnDip` releases a response by its own curve's levels, with the code that an activation's end uses.
The device is then unanswered again, so the next crossing looks at the lease and the plan afresh. The latch's own way of falling to 0 W is deleted.

**In the cluster.** Every vote, poll and word of calm names its band. A shard takes only evidence of the highest band in which one of its homes may be responding (`shard/band.go`). That is its product's, unless:

| the shard | needs calm in | until |
|---|---|---|
| has turned from a shallower product | that product's band | its plans and responses are over |
| has an agent of 01cbffce, which still has this bug | the fleet's | that agent's are |
| has a device with the basic protocol | 49.8 Hz, at the least | that device's are |
| may have plans that it never saw, after a restore or a theft | the fleet's | it has learnt them |
| is to take over a silent shard's share | the fleet's | that shard's are over |

A reply asks the home to watch that band beside the fleet's. A home states calm in the fleet's band when it can, since that serves every shard.

## What was not built

- *A report at each of a product's releases.* Reports are placed by their length against the meter's event, so these would have fitted none.
- *Clearing `frozen` between a product's dips.* Gateways foresee a storm by that flag. A second flag, `shallow`, tells the ledger that the activation belies no calm.
- *A poll for every band in every shard.* It would end what is left of C413.

The fleet's later release used to put the hand-back on a new ramp. That had to go too, or the ledger would have given a share away while its load was still off.

## Tests and cost

`TestACrossingAfterAProductsOwnReleaseIsUnderThePlanThatIsValidThen`, `TestTheFleetsLaterReleaseDoesNotPutOffAHandBack`, and the incident `between-levels`, in which the planted bug "a response lasts until the fleet's release" must break `lease`.
The promise check has a forgery for it. A history marks the release with an `extra` of no packets. It was first a new kind of record, which broke every reader that was written from the published format.

It cost two flags, 3 bytes in a request and 5 in a reply where a band is not the usual one. A report that holds several responses names only the last one's plan.
After a dip that only a shallower product answered, a deeper product's shards give the others no evidence for 50 s, where it was 5 s.

## Attacked

A real agent of 01cbffce was cut off beside six new ones, between two dips. Its room was kept, and the fleet gave 105%. New agents also worked with a cluster of 01cbffce.
Five regions hovered round their releases, with and without a cut, and kept every promise. Three swapped products at 49.88 Hz across a failover, and none passed 105%, though two stayed short, as reported, until FCR-D's release.

The fix had caused [C580](C580-a-home-that-booted-between-levels-was-a-suspect.md), [C581](C581-a-true-fallback-was-a-false-response.md) and [B582](B582-a-plans-energy-is-booked-as-the-fallbacks.md).

It had also loosened both checkers. The promise check took any release on the device's word once power had stopped, so a timed response could quit early. It now demands the true frequency, and an owner's limit; two forgeries hold it to that.
The simulator's stopped judging a hand-back if a second dip began no response. It now goes on, by that dip's release.
