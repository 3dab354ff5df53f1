# C80: each borrower left a recall to the other, and 134% stayed in force

- **Status.** Mended.
- **Found by** a tester of the core, on real processes, at ad17c4c.
- **Symptom.** A region's share was on loan to two others, and was halved while only one of them could hear its shard. Both kept their loans for as long as that lasted: 134% of the contract, for all 70 s that were tried.
- **Cause.** [C1](C1-shrinking-in-a-dip-overshot.md)'s fix. The lender recalled the whole excess from its first borrower. A borrower that could not hear it supposed that it had recalled from the last.
  Making the two orders agree would not do, since borrowers may not hear each other either.
- **Fix.** Every loan is cut in proportion. The lender does that once, as its share shrinks. A borrower that does not hear it cuts its own loan by as much as the share fell, which is never less, and needs no news of anyone.
- **Test.** `shard.TestLoansFitAShareThatShrinksWhicheverBorrowersHearTheirLender` fails if either half of the rule is taken out.
- **Run again.** The tester's partition of seven real nodes: 103% or less from the first look after a lease. C1's tests and kept schedules pass.
- **Cost.** A borrower that cannot hear its lender gives back part of a loan even if the smaller share would have borne all of it. A loan's account and a shard's news each have one more number.
- **Attacked.** The partition of seven real nodes was run again, and passes. A share that grows and shrinks unknown to a borrower broke it, on real processes: [C81](C81-growth-unknown-to-a-borrower.md). Two shrinkings in a row and old news were only read, and nothing came of them.
