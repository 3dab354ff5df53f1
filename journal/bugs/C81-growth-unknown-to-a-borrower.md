# C81: a share grew and shrank unknown to a borrower, and 111% stayed in force

- **Status.** Mended.
- **Found by** a tester of the fix of C80, on real processes, at e76cecf.
- **Symptom.** A region's share was on loan to two others, and a partition of seven nodes cut one of them off from the lender and the fleet group. A booked block tripled the share, and ended. 111% of the contract then stayed in force, for all 35 s that were tried.
- **Cause.** The lender lent the growth to the borrower that it could hear. When the block ended it cut both loans in proportion ([C80](C80-each-borrower-left-it-to-the-other.md)). The other borrower had never seen the share grow, so it saw none shrink, and kept all.
- **Fix.** The lender notes which share each borrower last knew. Until a borrower has heard of a growth, its loan counts as the same fraction of the new share, both in lending and in cutting (`Loan.claim`).
- **Test.** `shard.TestLoansFitAShareThatGrewAndShrankUnknownToABorrower` fails without it.
- **Run again.** The same script on real processes: 102% at the first look after the block.
- **Cost.** While a borrower cannot be heard, its fraction of a growth is lent to nobody: in that run the block was covered to 90%, where it had been 100%. The lender's copy of an account now holds a share too.
- **Attacked.** On real processes: the first script, a cut made after the borrower had heard of the growth, and a share that grew and then shrank twice, to less than at first, all unheard. From 12 s after each shrinking, at most 104% was armed. No cut was healed.
