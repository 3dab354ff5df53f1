# A second reading of the checker and the tests, from 5260cf87 to 39f25149

This goes on from [the first](promise-check/second-reading.md). The reader is a model, and wrote none of these changes but those marked *own*.
Every change to `internal/sim/check` was read whole. In the promise check, the scripts and other tests, every hunk that removes a line was. Their new files were not.

## The checkers

| commit | change | verdict |
|---|---|---|
| 8d47b922 | products come from their definitions | As strict for static and droop, which have the same levels and limits. **Looser in one new case:** see below. With a thief's sustain time, a load may take 75 s where it had 45 |
| 42ba2bc7 | a latched line may ask for nothing until it has first asked for something | sound. `act` still judges what it owes |
| 695229ec | a fallback is the one that came with the plan on the disk | sound: two are allowed only after a power cut that may have undone a write. The credential still bounds its watts |
| 82e54ee4 | a moved home counts in its new region; a late home needs no record of an earlier dip | sound. Only a late host's homes are excused, and both have a doctored history |
| d877d1be, 3191bd04 (*own*) | a hand-back, or a command, may last no time | sound: such a record rightly doubts its baseline. Three doctored histories still fail |
| 552631c8 | a curve counts as a response only once it has begun, and a line's ends at the release; a load that is still off counts under its earlier response | sound. The danger was a load that is off and counted nowhere. We had the checker say so at every moment of eight real runs and the two schedules that had failed, and it never did. It has three doctored histories |
| 3666d00b | a fleet that answers rises is judged in a mirror | sound. The mirror is the checker's own, and changes nothing for dips |
| a76d6881 | a moved home's plan is of the product of the region that granted it | sound: each plan still has one region |
| 29b0e015, 6e92975b | the promise check learns products, moves and late homes; a released step counts by its setpoint; while plans are relearned, the homes are asked for their fallbacks | sound. A released setpoint cannot rise, and the cluster's figure is then only a bound. Each has a forgery |
| 3131cd37 | power is deliverable if it lasts for its product's endurance | sound: looser for `nordic-ffr`, whose 30 s are all that it sells, and stricter for the longer products. But `gb-static-ffr` has the same curve, so a scenario with both could have measured it over 30 s. Mended |
| 963981c1, 1c32a8f3, b3ebfb2c | the promise check allows 75 s if the fleet chose that; a month is compared only with revisions that were read; leases may lapse after a third disk is lost | sound. An unread revision fails another line, and the rest have forgeries |

**While regions sell different products,** a change lets the fleet have each region's greatest share of a product. If two regions swap static and droop, that is twice either contract's static.
The sum of all products still keeps to the larger contract, and each region to its own curves. But the fleet's own limit for a product then adds little to the regions'.
The rollout needs this, since watts that one product frees may go to another. [The promises](../docs/promises.md) say so. It is less than "each product within 105% of its own curve" would mean for the fleet.

## Tests that demand less

| test | demanded | demands | verdict |
|---|---|---|---|
| two that halt the fleet group at a change of contract (be426fe0) | no region is short, with the halt at the sale | the same, with the halt at the proposal | The halt at the sale had lost its test. It has one again, `TestAFleetGroupThatHaltsAsItRecordsASmallerShareLetsNoLeaseLapse`. The region is short until the skip, which is [the proposal's cost](held-before-recorded.md#the-cost) |
| the drill for a stolen node (cd9efc43) | the change is over two leases after the last step | the share is armed by then, and the change is over by the last dip | as ruled: a change lasts until earlier responses end |
| two races of an enrolment and a smaller share; the refusal of a share under five times the fallbacks (695229ec) | fallbacks are never over 20% | they are within it once homes have checked in | a changed design. A silent home's are counted, and warned of |
| the device's property test (643282dc) | 45 s after any release | 75 s, if the release comes after the sustain time | as the protocol says. It reads that moment from the device, so only the checker and `letgo_test.go` would see it wrong |
| N31's two (7abc8418) | leaders gather; they were marked as failing | every node reaches every leader, and makes a change | what a user needs, by another mechanism. The ring is played 10 times, not 100 |
| one shard with no majority (e9330dc5) | nobody borrows | nobody borrows until its lease has lapsed, and then the fleet is back at 97% | a changed design, and stricter in all else |
| a turn to another product after a dip (9437930a) | 97%, in its first draft | 90% in the change's lease | **Too little.** For `nordic-ffr` it is 97% less one device's rating, as everywhere: we saw 95.6%. The other product's 93% is [C260](bugs/C260-short-while-turning-to-a-longer-product.md), with a marked test |
| the promise check's lost site (b1b12957) | a node with an empty disk rejoins while two are down | only one with an old disk does | The trial was changed after it failed. The manual never promised more, and promise 6 comes first. The journal did, and is put right |

`PrearmClockOff` fires at 1 s, where the release's rule had 0.5 s (5398a4b4). That is a change to the product, and is in the changelog.

## Tests that are as strict

- **Planted bugs.** Two need a second edit, since a second guard hides the first. Each must still break the same promise in the same scenario. "Shares are raised without room" later moved to another scenario, since its first stopped showing it. The checker from before 552631c8 does not see it there either, so that change is not the cause.
- **Raft's safeguards.** Five went with the library whose bugs they guarded. The rest name their new places, and there are more than before.
- **The expected storm** has both bounds doubled, as the constant was. The resend delay's fixture has 40,000 homes, to stay under the cap, and compares only delays with each other.
- **The command that writes over a file** checks for the copy after every run, where it checked after every second one.
- **The audit's volume** is larger, and the trial fills whatever is free.
- **A restart that would wait** comes before the pledge, and gains the case after it. N14's tests wait for the seat to leave, since it is never vacant.
- **The ten forgeries** include the one that they replace.
- **The cores' imports** gain two codecs, `net/netip` and `api`, none of which has a clock, a socket or a disk.
- **Resends** (1cf733de) are pinned to the new timer, at three delays in place of one. The test of held acknowledgements went with them.
- **Pair keys** (d1bce501): two tests wait 2 s longer, as the lull after an enrolment does.
- **Sessions** (*own*): that test's sign-ins come 15 s apart, since faster ones are refused.
