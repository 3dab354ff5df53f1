# B613: a lost hour is taken from a later sale of another product

Fixed.

- **Found by** a tester of the fix to [B401](B401-a-lost-auction-undid-the-standing-sale.md), on real processes.
- **Symptom.** A region sold `droop`, and booked 0 MW of it for an hour. Its standing contract then became 1 MW of `static`. It sold nothing in that hour. With the two changes in the other order it sold 1 MW. The command did list the block as still booked.
- **Cause.** `Block.take` decides whether a row of 0 applies when it is booked, and then keeps a share of 0 with no product, or nothing. So a row of 0 for another product than the region's is also forgotten, if the region later takes that one up.
- **Fix.** A block lists the products that each region has lost (`Block.Lost`), and the region sells nothing while it has one of them. A row of 0 also withdraws a booked sale of its product. A row that names no product still applies to any.
  The API shows a share of 0 where that follows, for clients that do not know `lost`. `reserve.AsBooked` takes it out again, so an edited copy of the contract does not pin it.
- **Not chosen.** To bring back the standing sale when a sale of another product, which had taken its place, is withdrawn. That would arm watts for which nobody has asked again.
- **Tests.** `reserve.TestALostAuctionTakesOnlyFromItsOwnProduct`, and the plain model of `cli.TestRandomBookingsSellWhatAPlainModelDoes`. The first case showed on real nodes before the fix, and not after it.
- **Cost.** Every row of 0 now makes a block, and counts among the 336. Rows from before an upgrade apply to any product, and so does one that a released command line shows and sets again.
- **Attacked.** On real nodes, 611 rows, changes of product and round trips through a file, with 26 kills and pauses, sold what a separate model did. Shortening was not among them.
