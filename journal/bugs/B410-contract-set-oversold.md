# B410: `contract set` sold more than was offered, unasked

Fixed.

- **Found by** a tester of an aggregator's month, on real processes.
- **Symptom.** Without `--oversell` it took 0.8 MW of FCR-D on 0.12 MW of batteries, in a block that named no product. It also took a standing 5 MW on an offer of 0.9 MW, once any block was as large.
- **Cause.** The command had its own idea of what a contract file would do, which knew nothing of the booked block's product. It excused a sale if one of any other time was as large.
- **Fix.** It merges the file with the code that the cluster uses, `reserve.Merge`, and compares each sale with that of the same time. A product that must last longer now counts as harder.
  `contract book` had the same fault: it checked a row with no product as today's product, and not as that of the row's time.
- **A wrong guess.** At first a region that only went back from a block to its standing share was checked too. That refused `--overwrite` as a way to undo another's block, and `TestAnOperatorsDay` failed.
- **Test.** `cli.TestASaleIsCheckedIfItIsLargerOrFewerHomesCanServeIt`.
- **Cost.** None. Homes size their offers for the product that they hold, so the offer for a longer one is still only an upper bound.
