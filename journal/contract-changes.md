# Changing the contract

**Today** a contract changes in two phases. The fleet group first assigns each region the lesser of its old and new share. Once every shard says that it has shrunk,
it assigns the new shares in full. If [running responses](#a-change-in-a-long-dip) hold that up, the shares grow by what those leave. So the fleet is short for a few seconds, and is never over both contracts.

What this page says of changing the *product* has been replaced: [products share only watts](products-share-watts.md).

## The problem

Each shard keeps its own ceiling under its own assignment, and hears of a new one at its own time. A shard grows as fast as
its devices check in. It shrinks only when they acknowledge smaller plans, or when their leases run out, which for a region
that is cut off is a whole lease away. Move 20 MW from the coast to the north while the coast is dark, and for two minutes
the fleet is 20 MW over both the old contract and the new one, though no shard has broken its assignment.

## Options

**Send the new assignments at once.** We tried it by taking the first phase out. The property test
(`TestNoMixOfOrdersExceedsAContractThatWasSold`) broke in its first case, and on real nodes the north armed 14.7 kW of a new 14 kW
while the coast still held its old 10 kW, in a fleet that had sold 20.

**Shrink, wait a lease, grow.** Not built. It needs no word from the shards, but a response may outlast its lease by the
sustain time, and a shard without a majority never hears of the change at all. It would also make every change take the
worst case's time.

**Shrink, hear from every shard, grow.** Chosen. The fleet group assigns the lesser of the old and new share in each region.
Its leader then reads every shard, and once all say that they have shrunk at that revision, it commits the full assignments.
The command names the revision, so a late copy cannot finish a later change. A change in mid-change starts from what is
assigned now, and so never raises anything. All of this is in the log, and a new leader carries on.

The product counts as a size too: droop lies under static at every frequency, so the first phase is droop if either is.
Without that line the property test fails in its fifth case, with a static 100 W in force at 49.799 Hz under a droop contract.

## What it costs

With 24,000 devices and 18 MW, check-ins every 20 s, we moved 1.4 MW from one region to another and read the capacity about once a second:

| after | armed | |
|---|---|---|
| 0 s | 18.30 MW | the change begins |
| 5 s | 17.13 MW | every shard has shrunk; the lowest reading |
| 12 s | 18.14 MW | the contract is covered again |

The highest ceiling read was 18.47 MW. So the fleet is short by most of what moves, for about half a check-in period.
A delivery block begins its change at its start time, since growing early would break promise 5. Where a moment's
shortfall forfeits a half hour, set a block that raises shares to start a lease before the one that was sold.

A shard that cannot be heard holds up all growth, for as long as it is away, [unless it has nothing to give up](bugs/C18-absent-shard-stopped-all-growth.md). `prearm status` names it. We prefer that to guessing.

## A change in a long dip

No change of contract ends a running response. A block that began in mid-dip used to leave the shrinking region's plans renewed at their old size, and every other region's growth waiting for the last load.
When the loads came back, the old plans were still in force, at up to twice the new share.

**The plans shrink while the responses run.** A plan outlives its response by up to a lease, and we may not reach the home at the release. So it must fit the new contract by itself.

| a responding home in a region that is over its limit | |
|---|---|
| is renewed as it is, and cut at the release | Under droop all responses end at the release, and the old plans are in force until the storm is over. A cut at the release keeps them for a lease. |
| is not renewed | Built first. Its lease lapses, so a change from static to droop took the reported capacity and the fleet's reserve to 1%, while all of the contract was being delivered. |
| **is given a smaller plan** | Chosen. A device now takes any plan that its response covers. |

The new shares go to the loads that are restored last. Cutting all evenly would leave the first loads' plans in force beside the later responses, over both the new limit and those responses.

**Others grow by all but the excess.** Each shard says when only responses and loans are left over its assignment, and how much budget they take. Once all say so, the fleet group raises the growing shares by
what that leaves of the new contract, and does so again as the excess falls. Between two static contracts, responses first take [what the earlier one leaves](bugs/C22-growth-waits-for-responses.md).
A home that has yet to take its cut [does not count as a response](bugs/C70-old-plans-outlived-their-responses.md).

**From droop to static.** The product used to change only at the last step, since a static plan beside droop responses can pass both contracts near the trigger. The whole fleet then took droop plans at the release,
and a region that had not changed was at 37 to 48% of its share for a check-in period. Now all regions turn static as soon as the plans fit, at shares that are cut to leave room.

Let shard *i* have *u* of the budget in use, all shards *U*, and let the new contract be *D*. The shard's static share is at most *uD/U*. While it is over that, it makes no plan static, and so stays under *hu* where the line has height *h*.
Any mix of shards is thus under the greater of *hU* and *D*, which are within the old contract and the new. The cuts add up to no more than the excess, *U − D*. A droop plan that has no room to become static is ended, which makes room for others.

In twelve runs, with three depths, two cuts of the share and two speeds of recovery, the other region was never short by more than the excess (`virtual.TestAStaticBlockBeginsInADroopDip` has two).

**With a loan out.** A loan *b* adds to a static limit in full, so the borrower's share is cut to *(u + b)D/U − b*. The argument then holds with *u + b* for *u*, and for any smaller loan.

| which *b* | |
|---|---|
| None: wait on droop while a loan is out | Built first. With a third region cut off, a region that had not changed was at 47% of its share (`TestAStaticBlockBeginsInADroopDipWhileALoanIsOut`). |
| What is lent now | Unsafe, and so was the first. A lender goes on lending between its summary and the new assignment. |
| The most that the shard could borrow | Built next. The cuts grew with the cover, even with no loan, and [a large cover kept the fleet on droop](bugs/C9-large-cover-left-regions-on-droop.md). |
| **None: each borrower cuts its own loans by *D/U*** | Chosen. The share is then *uD/U*, whatever is lent. |

The fleet still waits on the droop line while a shard cannot be heard.

**After an abrupt recovery** all homes report at once. The first find their shard still over its new limit, so their droop plans are ended and they are recalled. That took a second, and the reserve is owed again one second
after the release. A halved region was then at 65 to 72% of its share. Those homes are now recalled after a quarter of a second, once for each report (`TestAStaticBlockBeginsInADroopDipThatEndsAbruptly`).
We first guessed that too few were recalled. Recalling more did not mend it, and the shorter delay passed 12 runs of 12 without that. This was measured on 700 homes, not at full size, where the storm itself takes longer.

The fleet's reserve counts plans, not responses, so it reads low meanwhile. With a third of the contract moved in mid-dip it is 67% under the static product, and 54% under droop, where responses keep the top of the line steep. The dip itself gets all that was armed.

**The checker** holds a region to the peak of its old responses until its last load is restored. We first counted each only until its own load was back. No system can meet that under droop, where the order of the releases is decided by noise.

## What is refused

Fallbacks are fixed at enrolment and nothing coordinates them, so a region's share can never go below five times their
sum. With the default of 10% a share can be halved, and no more; in particular a block cannot be zero. The check also counts
the devices that are expected but not yet enrolled, at the largest share in the schedule, since they may enrol during that block.

## How a change is judged

Promise 5 speaks of *the* contract. While one replaces another there are two, and plans cannot be recalled. The
checker knew only one, so nothing had judged a change on a running cluster.

| the limit during a change | |
|---|---|
| What the API publishes as `share_limit_w` | The system would mark its own work. |
| Each region's larger share | Passes the very bug to be feared: moving 9 MW south, both regions at their larger share are over both contracts. |
| **Wholly the old contract or wholly the new, for one lease; then only the new** | Chosen. It needs only the scenario, and catches the planted bug that grows at once. |

Meanwhile a region owes 97% of the lesser share, of the lesser product.

Changes are part of the scenario (`amendments`) and not of a test, so one file runs in virtual time and at full size.
