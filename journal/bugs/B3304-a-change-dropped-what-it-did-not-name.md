# B3304, B3311, B3305, W3900, W3901: a change dropped a price or a sale that it did not name

- **Status.** Mended
- **Found by** testers of the books and of the console, on real nodes.
- **Symptom.** Nothing told of any of these.
  - B3304: a past sale was declared as 0.09 MW for 0.1, and lost its price. 319.66 EUR became 15.37.
  - B3311: a declaration left out a region that had since retired, and its 152.55 EUR became 2.55.
  - B3305: the 3 EUR of a lost bid became the price of another product's sale.
  - W3900, W3901: a block from the console deleted the hour's booked price, or stopped the standing one.
- **Cause.** Blocks, continuous sales and declarations each had a copy of one rule: a price stays only if the watts do. A declaration replaced every region's sale. The preview compared only standing prices.
- **Fix.** `contract.Price.Kept` is the one rule. A price is for each megawatt, so it outlasts another size. Several prices for another size, or a price for another product, would be a guess, so that change is refused until it gives a price or `none`.
  A price ends unnamed only with its own sale: one that is withdrawn, or a standing one whose time is sold as another product. A declaration keeps the regions, covers and cuts that it leaves out. If a retired region's sale is only assumed, it must name that.
  `sales.Change` is the difference from what stands, from which the preview, a declaration's refusal and the audit log are worded.
- **Tests.** `reserve.TestNoChangeAltersASalePriceCutOrGroupThatItDoesNotName` (150 seeds), `fleet.TestADeclarationKeepsAPriceOrIsRefused`, `TestADeclarationKeepsTheSaleOfARetiredRegion`, `TestTheAuditLogNamesEachPriceThatEnds`, `apiserver.TestAContinuousDeclarationKeepsAPriceOrIsRefused`, and in a browser `console.TestABlockFromTheConsoleKeepsThePriceOrSaysWhatBecomesOfIt`.
- **Cost.** An auction's row with no price now earns the standing price, if the region has one, where it was `unpriced`. Stored declarations are read by the new rule, so past revenue can rise.
  The console has no field for a price, so what is refused there must be done by command.
- **Rejected.** To refuse a block of another product where there is a standing price. That is an ordinary result of an auction, and the sold hour would be left unarmed.
