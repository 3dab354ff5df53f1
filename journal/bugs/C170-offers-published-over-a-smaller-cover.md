# C170: two lenders' offers were published over a smaller cover

- **Status.** Fixed, as far as it can be known. In the case that is left, the loan is shown as `unknown`, with the warning `loan_unknown`.
- **Found by** hand-over schedule 4100123, under order 1.
- **Symptom.** The south's share fell from 40 to 25 kW as a dip began. Seventeen seconds later, one answer had it covering 6,274 W for others, where its cover allows 6,250 W. The next, 0.2 s later, had 6,250 W.
- **Cause.** The north and the east each lent the south's spare cover at once. The south never holds more than its cover, and gave the other 24 W back in the entry in which it heard of them.
  Until a borrower has heard of a loan, the API publishes the lender's figure, up to the region's limit. That limit is the old contract's until a change has finished, and the dip's responses held this one up.
- **Fix.** During a change, a lender's figure counts only up to the cover of the borrower's assignment, if its summary shows that it has the present one (`apiserver.covers`). What a borrower says that it holds is still published whole.
- **Test.** `apiserver.TestOffersArePublishedOnlyUpToTheCoverOfASmallerShareThatTheBorrowerHasHeardOf` fails without it.
- **Run again.** The schedule is kept, and passes under orders 1 to 4. It passed 40 plays of 40 with goroutines free.
- **Cost.** None: no plan changes, and no format.
- **What is left,** by reading. A borrower whose last summary is of an earlier assignment may still take the old cover, so offers to it are published up to that.
- **What failed.** Capping offers at the ordered cover, whatever the borrower's summary says. The marked test then passes, and the case "it has not heard" of the first test fails, with 100 W where 150 W may be on loan.
  The two give the node the same readings: one borrower has taken its smaller share since its summary, and the other has not. So no rule can be right for both. The larger figure is kept, as for every loan that is in doubt. It is within the published `borrow_limit_w`, and `change.waiting` names the shard.
- **Attacked.** By reading, for a borrower that is unheard, stale or unknown, and by playing its schedule under order 1. Nothing was found. It was not run on real nodes.
- **Test of the words.** `reserve.TestALoanThatMayBeOverASmallerCoverIsShownAsUnknown`.
