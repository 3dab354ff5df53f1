# B400, C401: one region's row undid another's product

Fixed.

- **Found by** a tester of an aggregator's month, and by a tester of the reserve, on real processes.
- **Symptom.** A row was booked for SE3. SE4's standing product was then changed, and confirmed. During SE3's hour SE4 went back to its old product, and the books said that it had sold that. So did a region that was added later.
- **Cause.** A block had one product for the whole fleet, with exceptions. So to book one region copied every region's product of that moment.
- **Fix.** A block holds a product and a share only for the regions that it names, and the rest follow the standing contract. Rows and blocks are both booked by `Schedule.edited`, which cuts the schedule at the booking's edges
  and edits only its regions. Whatever must know what a change did reads `Schedule.Beside`, which lays the two schedules side by side: the preview, the audit entry, the check for overselling, and the check against long plans.
  A block from format 2 is converted to one that names every region's product, since nothing records which of them were meant.
- **Test.** `cli.TestRandomBookingsSellWhatAPlainModelDoes` holds 2,000 random rows, blocks, cancellations, stand-downs and changes of region against a table of hours, on days of 23 and 25 hours in two zones.
  It failed when this bug was put back, and when each of B401, B406 and B408 was. Also `cli.TestABookingChangesOnlyWhatItNames` and `fleet.TestBlocksFromBeforeTheUpgradeSellWhatTheyDid`.
- **Cost.** The API shows a block's `product` only if it has one for every region.

## What lost

- **Still showing a `product` in every block.** No client would have noticed. But the guide has people edit what `contract show` prints and set it again, which would have pinned every region once more.
- **A stored list of sales, with no blocks.** The API, contract files and `contract cancel` all speak of blocks that do not overlap, so each would have had to cut the list into the same pieces.
- **Keeping one optional product for the whole block.** It needed no conversion, but a region that was added later would have sold it.

Pieces must still last a lease, so a booking whose edge is within a lease of another's is refused, with that reason.

## Attacked

`01cbffce` booked 336 blocks of three products in 40 regions. Each sold the same after the switch, after `contract show` was set again, and after every node was killed. But the config grew 25 times ([O611](O611-one-product-was-copied-for-every-region.md)).
