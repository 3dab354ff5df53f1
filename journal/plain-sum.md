# The books against a plain sum

## The problem

Wrong figures kept turning up where two mechanisms met: a move and a restore, or a block and a declaration. Each mechanism had tests, written by its author.
[The ledger of sales](ledger-of-sales.md) and [the annals](annals.md) then replaced much of that code at once. An earlier test of pay had no restore and no change of product, and took its pay factors from the cluster.

## What we built

`TestStatementsAndPayAreAPlainSum` drives five nodes in virtual time through the API, with nine homes in three regions. It was written by one who wrote none of the books' code.
A seed draws 40 steps about the end of an hour or a month, in one of four time zones. The steps set, book and overrule sales, stand regions down, silence them, and play dips.
They move, revoke and exclude homes, settle, close, reopen and export, back up, restore with or without the audit log, and declare.

The model keeps what truly happened, and works each figure out again by loops over seconds. A restore takes back only what the cluster had been told.

| figure | is held to |
|---|---|
| a record's region, status and energy; a statement's share and energy; a home's energy | the exact figure |
| an hour's `sold_wh` and `delivered_j` | 3 Wh, and 1 J |
| a pay factor | 0.01, if no sale changed within a lease of the dip, and the fleet gave no more than 103%. Otherwise the month must only agree with the statement |
| `held_wh` and `payable_wh` | the plans in the homes, give or take a second at each change, and the lease after a restore or a revocation. Pay has 1% more for its factor |
| a home's `payable_wh` | that, give or take 20 s for each change of its share, since it is sampled. This is the loosest check |

A figure may be unknown only where the model knows a cause: an undeclared time, an unsettled event, or a move or revocation with no date. It may never be wrong.

## What it found

- [B1700](bugs/B1700-pay-gives-a-doubtful-regions-energy-as-sure.md), [B1701](bugs/B1701-an-excluded-record-names-a-doubtful-region-as-sure.md) and [B1702](bugs/B1702-a-home-that-a-restore-leaves-out-never-gets-its-date.md).
- In the next 130 seeds, [B1703](bugs/B1703-a-forgotten-sales-event-is-left-out-of-another-products-pay.md) and [B1704](bugs/B1704-a-repeated-raise-gets-a-second-lease-of-grace.md), once each. Both gave too much pay until the operator had declared.
- All five need a restore.
- With those fixed, seeds 221 to 370 gave no wrong figure. But 223, 281 and 301 failed, since the cluster said "assumed" of a time before the backup, which the model takes as known.
  We guessed that the model was too strict. It was not: each seed restores twice, and then books overlapping blocks again, and `doubtBlocks` doubted two times that the log vouches for.
  It took a running block that was replaced to have perhaps been dropped in the week's *first* gap, though it was booked after that. It now goes back only to the first gap after the booking.
  And it doubted a block that was booked late from its start, even where the log had the same sale. It now does so from the first difference.
  The three seeds are in the long run, and `fleet.TestChangingABlockPutsNoTimeInDoubtThatTheLogVouchesFor` has both cases.
  A late block that does differ from the log is still doubted back to the first gap, as the guide says. The model does not know that rule, so another seed may meet it.

## Planted bugs

Each was given to the compiler as an overlay, and played under the long run's eight seeds.

| planted | seeds that failed |
|---|---|
| a stand-down lowers what was sold | 2 |
| a forgotten time is not marked as assumed | 6 |
| a move with no date leaves no doubt | 3 |
| cover for another region is not paid | none: those seeds seldom keep a region silent for long. `pay.TestEachHourIsAPlainSumOfItsMinutes` catches it |
| a month reads an event's first revision | none, and rightly: the month is given only the last |

## Our wrong guesses

- We first let a declaration overrule products too. A home's plan then "showed" that it had been in a region which it had not yet moved to. But the test had declared a product that no home was ever given, so it now overrules only watts.
- We expected a confirmed roster to end the doubt. It does not: any later move or revocation may repeat a forgotten one, so an open statement of the forgotten time gains a caveat. That is cautious, and not wrong.
- We had no home check in while moves were replayed. Those moves did not end, since a home leaves only as others take over its share.

## What it leaves out

It sells only `static` and `droop`, its dips have one shape, and it trusts the wall clocks. No node fails, and no home is disowned, acts on its fallback, or enrols late.
A seed costs about 13 s of one core, nearly all of it in the nodes, so the long run has eleven.
