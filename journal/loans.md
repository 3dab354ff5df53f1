# Loans are running totals between two shards

**Today** a shard that cannot fill its share lends the rest to shards of other regions, each up to its cover, and recalls it as it refills. The two shards agree by three totals that
only rise, with no timer and no help from the fleet group. [The hand-over](hand-over.md) has how this is made fast enough for a region that is cut off.

**Problem.** When a region is cut off, or short of charge, others should cover for it and then hand the budget back,
without the fleet ever passing 105%. Shards commit separately, and any message between them may be lost, late or repeated.

| option | |
|---|---|
| The fleet group lends out what shards say they cannot fill | Three logs take part in each loan, and none can be made or ended while the fleet group is away. |
| Loans with a lease | A timer spans two shards, and must outlast every plan granted under it, and every response. |
| **Three totals that only rise** | Chosen. |

A pair of shards has an account: *lent* and *recalled*, which only the lender raises, and *returned*, which only the
borrower does. Every node asks the leaders for their committed summaries twice a second, or ten times in [a hand-over](hand-over.md), and a shard takes the larger of each
total that it hears. There is nothing to acknowledge or to retry. A lender hears late of a return and a borrower hears
late of a loan, so the budgets never add up to more than the contract.

- A lender gives no more than leaves its ceiling within 105% of the rest.
- A borrower returns watts as its ceiling shrinks, not all at the end, so the lender refills while it drains. Lenders that wait together [each get the same part](new-seeds.md#repaying-evenly).
- Two lenders can both fill one borrower's spare cover. It returns what is over its cover, a term of the contract, in the entry that tells it of the loan.
  The API publishes all that a borrower says it holds, and a lender's larger figure only up to that limit. While a contract shrinks, the limit is the old share's.
- A gap must last 3 s, and none is lent before a new shard's first leases can end. Without that last rule the
  first region to arm would borrow from all the slower ones.

At first the cover came 17 s after the region's floor had emptied, and we called that hole unavoidable. Most of it [was not](hand-over.md).

## Repaid loans

An account used to stay in both summaries for ever, so each hand-over made the news larger for good. Deleting it would need a handshake, since its totals are what makes a late message harmless.
So the totals stay in the shard, and only leave its summary. The lender leaves an account out once nothing is outstanding, and the borrower once the lender has.
A new loan goes on from the old totals, and brings both back.

Five real nodes had 100 regions, of which 30 were cut off for 50 s. One run each:

| kB a second from a node | before the cut | after repayment | loans |
|---|---|---|---|
| at 7561ec7a | 551 | 958 | 1,608 |
| left out | 469 | 478 | 2,100 |

In the cut itself a node sent 4.3 MB a second, since each lender still lends to every shard with cover to spare. We left that.

## A dip as the cut heals

The borrowers' loads stay off for up to 45 s after the release, and their shares stay in the ceiling. At first every share was cut a little, so the loan
was back only with the last load. Now a load that is still off keeps its share, and those restored first give up all of theirs.
With 4,800 devices and 30% of the contract cut off, one run each, from the healing until 97% is reported:

| release, after the healing | cut all evenly | **cut those restored** | and ask the others back every 4 s |
|---|---|---|---|
| 5 s | 43 s | 26 s | 22 s |
| 7 s | 45 s | 26 s | 25 s |
| 10 s | 49 s | 30 s | 23 s |
| 16 s | 53 s | 37 s | 34 s |
| 61 s | 101 s | 81 s | 78 s |

The last column is not worth five times the check-ins. A borrower now knows when each load is restored, and asks it back just then. Nor can any rule meet the measure after a long dip, when the grace is spent and only the
target wait of 3 s is left. Terms are frozen until the release, promise 5 counts a load until it is restored, and load may return at 2.5% of the
contract a second: so a loan of 17.5% takes 7 s at the very least, of which the ceiling's slack saves 2.
