# B613: a lost hour is taken from a later sale of another product

Open. No time yet.

- **Found by** a tester of the fix to [B401](B401-a-lost-auction-undid-the-standing-sale.md), on real processes.
- **Symptom.** A region sold `droop`, and booked 0 MW of it for an hour. Its standing contract then became 1 MW of `static`. It sold nothing in that hour. With the two changes in the other order it sold 1 MW. The command did list the block as still booked.
- **Cause.** `Block.take` decides whether a row of 0 applies when it is booked, and then keeps a share of 0 with no product, or nothing. So a row of 0 for another product than the region's is also forgotten, if the region later takes that one up.
  A block would have to remember the products that were lost.
- **Test.** `reserve.TestALostAuctionTakesNothingFromALaterSaleOfAnotherProduct` is expected to fail.
