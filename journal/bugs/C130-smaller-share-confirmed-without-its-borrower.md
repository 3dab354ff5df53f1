# A smaller share was confirmed though its borrower had not heard of it

Fixed. [A smaller share is held before it is recorded](../held-before-recorded.md), by borrowers too. The rest of this page is from before that.

- **Background.** The first fix mended the false confirmation. A borrower that was cut off as the change was made still kept its loan, as in [C61](C61-smaller-contract-confirmed-unheard.md).
- **Found by** a tester of the core, on seven real processes. A tester of the fix of C61 found what that fix left of it, in the same way.
- **Symptom.** The north's homes were cut off, and two regions covered its 600 kW. A partition left one of those working out of the fleet group's reach. The north was lowered to 100 kW, and the answer was a 200.
  137% of what was sold then stayed armed for as long as the partition lasted, which breaks promise 5. C61's refusal mended that for a partition that had already begun.
  If it began just after the borrower had answered, the change and its repeat still got a 200, with the same 137%, twice in two. With no partition it was at most 103%.
- **Cause.** After the commit, the API waited only for the shards whose own share, cover or product fell. But a smaller share also recalls what was lent from it.
- **Fix.** Once such a shard has its assignment, the API waits in the same way for each that still has a loan from it. So a loan that was made after the check counts too. If one does not answer, the 503 names it, and says that the contract is set.
- **Test.** `apiserver.TestASmallerShareIsNotConfirmedUntilItsBorrowersHaveHeard` fails without the fix. Its shards are stand-ins.
- **Run again.** On seven real processes. The first case is refused, and at most 101% of what is sold is armed; with no partition it is confirmed. In the second, the change and its repeat get the 503, twice in two. After the healing a repeat gets a 200, and 103% at most is armed.
- **Cost.** While a region that is to shrink has budget on loan, a change takes one more reading, of the borrowers. While one of those has no majority, any change to a schedule that lowers the lender, even in a block that was booked earlier, gets the 503, though it is made.
- **What failed.** A test on nine nodes in virtual time, with a lender that had no homes: the loan that it waited for never came.
- **Attacked,** on seven real processes, once each. With the borrower cut off just after the 200, 103% at most was armed from 16 s on. Cut off just after its first answer, the change and its repeat got the 503.
  By reading, the API waits for the borrower's assignment, and not for the recall. A cut-off borrower then goes by its leader's fleet config, so a new leader that never had that config would keep the loan.

## The borrower's next leader

- **Fix.** The API now waits until each borrower's own log has the cut: the lender's recall, or the one that it makes itself when it does not hear the lender (`Summary.LagsBehind`). That goes for a borrower whose own share falls, too.
- **Test.** `apiserver.TestASmallerShareIsNotConfirmedUntilItsBorrowersHaveCutTheirLoans` fails without it. Its shards are stand-ins: the change of leader itself was not played.
- **Cost.** Such a confirmation waits for the lender's news, which takes about a second, or 2 s more across a broken link. If a borrower cannot hear its lender and has missed part of a loan, the answer is the 503 that says that the contract is set.
