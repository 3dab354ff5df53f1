# A hand-over with no hole

**Today** a silent region lends each watt of its share about 2 s after the lease that held it has ended, and the others arm it at their next
check-in. Once its homes are overdue, everyone plans for 104.9%, or [102.9% where more would lose pay](bugs/K59-a-dip-in-a-hand-over-lost-pay.md), which pays for that lag, and homes with power to spare check in three times as often.
Where much may move, [leases end at half the pace](#staggered-leases). The share comes back only as fast as the region refills it. The policy is [on one page](../internal/core/handover/handover.go).

**Problem.** With the largest region cut off, the fleet fell to 71% of the contract and stayed at 88%, while 1.9 times the contract was on offer.
The measure of the reserve left cuts out, so we had written this down as a limit.

## The arithmetic

A region's leases end over one check-in period. For 30% of the contract and 20 s that is 1.5% a second. The fleet may be between 97% and 105%, and drift
in the silent homes takes about 0.5% of that. So from a lease's true end until another home holds its power, there are about 4.5 s. It took 25.

| step | then | now |
|---|---|---|
| the ledger's date for a lease's end is late | 0.4 s | 0.3 s |
| word that no dip had begun by then | 20 s | 1.6 s in a fleet of 4,800 |
| the gap must last, and be 2% of the share | 3 s | nothing: silence has shown long before |
| news, and the borrower's echo of the last loan | 1 to 2 s | 0.2 s |
| a home checks in and takes the share | at once, for up to 3% a second | the same |

| option | |
|---|---|
| Standby plans, which start at a set time unless the home itself has seen a dip | Lag about 1 s. But a loan then has two phases, and the ledger a third plan. Not built. |
| Leases of uneven length, to end more slowly | Homes lapse sooner in an outage of the cluster. Built later, and [only where it is needed](#staggered-leases). |
| **React, and make each step short** | Chosen. |

Each part was then taken out in turn, before leases were staggered. These are single runs in virtual time, with 12,000 devices on the field network and 30% of the contract cut off.

| | least reserve | share back after |
|---|---|---|
| everything | 99.6% | 14 s |
| plans stay at 102% | 97.5% | 15 s |
| news twice a second, not ten times | 98.8% | 21 s |
| the whole loan is recalled at once | 89.4% | 14 s |
| a cut 3 s after a storm: with its leases spread; without | 99.4%; 72.3% | 14 s |

## Word of calm

An expired plan stays in the ceiling until it is known that no response began under it. The old word was a flag, and had to be taken as 20 s old.
Now a request says how long it has read calm, and how long it has held the plan that it names. The shard knows when it sent that plan, so the vote is dated
however long it travelled. A node *asks* its peers for news, so its own clock bounds the age of the answer. No timer spans two shards.

A poll lasts one beat, which in a hand-over is 100 ms. It hears 0.5% of the homes, so a majority would be 0.5% of the fleet lying together. But liars cannot keep honest homes out of a poll.
So it goes by its worst votes, as many as a third of those that it expects: their date and their length are its word. Each device may vote twice in a period,
so it takes a sixth of a shard to withhold the word for long. Just after a storm the honest have used their votes, so the calm is also no longer than the time
since a quarter of the devices objected. A poll of 1,000 homes hears only ten, so by chance a tenth of them carried 2 dips in 12. Up to six objections that a poll did not need
therefore count in the next. Each is still used once, so withholding the word costs what it did.

One assumption is new: that a third of the connected homes see a dip within 1 s of a silent one. A reading takes 0.15 s, and a sensor that is slower than 20 Hz
dates its word back by the difference. The rest is for the dip to cross the grid.

We first allowed 0.5 s, and two tests failed now and then by a hair. Cutting it to 0.2 s mended them, but that took the margin from promise 5: it allowed nothing for the grid,
and the simulator, whose frequency is the same everywhere, could not show it. `shard.TestADipMayTakeASecondToReachTheVoters` now does.

## Staggered leases

The longer wait is paid for by ending leases more slowly. If the others' covers let over a fifth of the contract leave a region, half of its homes get a lease that is one
check-in interval shorter. Its leases then end over 40 s instead of 20. The default cover never allows that much, so by default no lease is shorter.
Under droop the shallow steps are all in the short half, and [end first](#the-shallow-steps-end-first), since a lender must keep the slope of its steepest step.

| least reserve in virtual time, 30% cut off | 0.5 s | 0.2 s | **1 s, staggered** |
|---|---|---|---|
| a lease of 60 s, 14,400 homes | 98.1 to 98.9% | 99.4 to 100.0% | 100.1 and 100.4% |
| droop, 4,800 homes | 89 to 97% | not run | 99.6 to 100.3% |
| the hardest seconds for a dip, counting the silent homes that are still in force, 4,800 homes | 97.3 to 99.8% | 98.5 to 99.5% | 98.3 to 100.1% |

The first and last rows are 8 to 14 runs for each of the older columns. The new column is 2, 3 and 12 runs. In the last row a notice of 0.5 s instead of 1 s gained nothing that 12 runs could show: chance decides there.

**The price.** In such a region a home may lapse after 70 s without the cluster, not 95. Leases are staggered only if that leaves 30 s, for a restart.

**Not built.** Giving the short leases to the homes that restore first would smooth the hand-over after an early dip. But after a later one, all of the long half would be off with no lease, and the true hole would be deeper.

### The shallow steps end first

`TestHandOver/handover-droop` failed in CI at b633552 and at a395827: the reserve fell to 95.8% and 96.4% at 107 s, where the limit is 97%. The goroutines ran freely, and none of 68 replayed orders failed.
So we measured what leads up to it: how much more budget the lender kept than its plans added up to. That was largest just as the shorter leases ended, and the runs that kept most had the least reserve then.
Level 1 has only a few homes. If by chance they were among the last of the short half, each held back thirty times its watts.

Their cut was a random check-in interval, like the others'. It is now the longest interval, which the price above already allows for.

| 48 orders of each | a random cut | **the longest cut** |
|---|---|---|
| most budget held back, of a contract of 3,600 kW | 110, 92 and 71 kW | 48, 41 and 36 kW |
| runs that held back over 50 kW | 8 | 0 |
| least reserve | 98.2%, 98.6% and 98.8% | 98.4%, 98.9% and 99.2% |

With goroutines running freely, the random cut then failed 2 runs of 50, with 96.1% and 96.2%. The longest cut failed none of 66, and left at least 98.4%.
The failed runs did not record their budgets, so their cause is inferred from the moment at which they fell short.
Our first guess was a home that misses a grant of no watts, which has the long lease, and so keeps its shallow step in the ceiling. That is possible, but it showed in none of the first 48 runs.

## Faulty sensors

A home whose sensor fails after it has fallen silent responds unseen, and no word of calm is true of it. Only waiting out the sustain time would tell it from the others.
So for that time a lender keeps back 2% of the silent homes' power, and at least two of its largest homes. That costs 0.6% of the contract when 30% is cut off.
A shard that has lent nothing keeps at most 2% of its share, but only [from 15 s after its silence has ended](bugs.md#homes-that-returned-from-a-cut-took-the-room-of-a-stuck-one).
With one sensor in twenty failing during the run, plans in force stayed under 105% in 7 runs of 7. More failures than the room allows for could pass it.

## Homes that do not hear us

A region whose requests arrived, and whose replies did not, was never handed over. Each request was granted a new lease, which the home might have got, so its room was never free.
Its offer counted as one that could be filled, and its requests as a sign of life. The fleet stayed at 73%, with no alarm.

A request names the last plan that its home took, so it shows whether the grant before it arrived. A home that has missed two in a row is *deaf*. The hard part is to learn that it hears again without giving it more room.

| option | |
|---|---|
| Grant it nothing | It can never show that it hears again. |
| Grant it no watts | If the cut heals in mid-lease, the whole region takes that plan and is disarmed. |
| A flag in the request, "I heard no reply" | Simple, but every maker's device would have to get it right. Not built. |
| **Grant it the curve that it holds, for the rest of that lease** | Chosen. A lease runs from the request, so the two end together. Once that lease is over, the grant has no watts. |

The alarm does not wait for the second miss. It is raised when a third of a shard's homes have missed one plan: 10 s and a third of a check-in period into the cut.

**A cut of most of a region** then showed a hole of its own, in both directions. The hand-over got ready early only for a whole shard that was silent. With a fifth of the homes still heard, the others' offers counted
until just before their leases ended. Now each home is *overdue* by itself, once it is deaf or has not been renewed for two periods, and the two rules for a silent shard's gap and leases are gone.

| least reserve, 4,800 homes, a region of 30% cut | before | after |
|---|---|---|
| its replies | 73.2% | 100.0% |
| the replies to 80% of its homes | 80.1% | 98.2% |
| the replies to 30% | 96.6% | 100.9% |
| both directions, for 80% | 94.7% | 100.0% |

## Reported capacity sags

A home acknowledges each plan at its next renewal. So the last plan of a silent home was never acknowledged, and promise 2 lets us count only the one before, which ends
a check-in period sooner. The reserve is whole, but we may not say so. The ledger used to lose a second period, by dating an acknowledgement from when its plan was sent.
It now adds how long the home says that it has held that plan. With 240,000 devices the report still falls to 88% while 100.3% is there.
Acknowledging every plan at once would close the gap, and double the traffic in calm.

## Giving it back

Budget that a borrower has given up and the lender has not yet filled is a hole too. So a lender recalls only 3% of the contract beyond what it has
filled, shared among its borrowers, and they take it from the first homes to check in.

## A dip in the hand-over

The dip itself gets what was armed. Then the silent homes that answered it stay in force until their load is back on, though their leases end. If *S* is their
power, promise 5 allows a reserve of at most 105% − *S*. **That is the least hole.** *S* is at most the region's share. It grows as leases end, and falls evenly to nothing
over the 45 s after the release. For 30% of the contract the worst dip is one just as the leases begin to end. *S* then reaches 18%, which leaves 87%. With staggered leases it reaches about 13%.

A home used to draw its restoring delay itself, so a shard had to assume 45 s for all. Now [its plan names the delay](restoring.md),
and each account leaves the ceiling at its own moment. We keep within about 6% of the bound. A restored home leaves the ceiling some 4 s late, 2 of them
allowed for a sensor that is released late; the rest is the lag above, and the room for faulty sensors. So the reserve is short of 97% by no more than *S*, which is what the test demands.

The ceiling empties fastest after a dip just before the leases begin to end, since the last loads then return as the last leases end. With 4,800 homes that left 96.6 to 99.2% by the same count, which fails.
We first gave those seconds a fleet of 14,400, which only hid the cause. A calm was never taken to be longer than the time since a quarter of the devices had objected, and a storm's stragglers could
make that 4 s late, for as long as the calm lasted. The cap is only needed until the honest vote again, so it now ends after one check-in period. Dips at 83 and 86 s then left 98.4 to 99.7% in 14 runs.
Dips from 95 to 104 s gained less, and left 97.7 to 100.1% in 12 runs. The long tests play from 104 s on, and the audit every second from 80.

Silent homes could be restored first, in 12 s. But a home cannot know how many others are silent, and if all were, load would return at 8% a second.

## Three rules that went

| rule | why it is needless |
|---|---|
| A silent shard's gap is its whole share. | Its homes become overdue one by one, within two check-in periods, and the first lease ends no sooner than that. |
| All of a silent shard's ceiling is about to leave. | The same. |
| Responses beyond their plans are made up for only if under a twentieth of the homes have their load off. | It waited for an event's responses to end. Those homes now [get smaller plans at once](contract-changes.md#a-change-in-a-long-dip). |

Without the three, every case of `TestHandOver`, every schedule that had ever failed and 200 new hand-over schedules kept every promise. One of those 200 [suspected an honest home](bugs.md#one-late-request-made-an-honest-home-a-suspect), for another reason.

The other rules were measured [above](#the-arithmetic), and stay. So does the third rule for a silent shard, that it borrows nothing: a loan that it took just after its own cut would lie unfilled until its homes were overdue.

## What we got wrong

- **Leases do not always end evenly.** After a storm, or the fleet's start, they all begin in one second. Now a home that came with a crowd is put partway through
  a usual interval, and its lease as far on. No home has over 2 s less left than it might in calm. Our first try spread the crowd evenly over 1.25 periods, so its first returns overlapped
  its second, and it left out homes that had been recalled. Leases then ended a third faster than in calm.
- **The last spare homes come too late.** When the offers only just cover the gap, every one of them must check in, which takes a whole period. The reserve
  sagged to 96% of what they could give. We called those homes three times as often only in a shard that would need most of them. But late in any hand-over few are left: always calling them gained 0.4% after an early dip.
- **A silent shard found its voice.** It counted as heard once an eighth of its devices had voted, and as they expired, old votes became an eighth. It recalled its loans
  in mid-hand-over, and the fleet fell to 85%.

## Limits

- Leases that end at over about 4% of the contract a second leave a hole of some seconds. That figure is from the notice of 0.2 s, and is lower now.
- With a lease of 30 s, 30% of the contract ends in 5 s. That left 91 to 93% for a moment after a two-way cut, and 94 to 95% when only the replies were lost.
  Staggering those leases too gave 96.0% and 97.6%, with 14,400 homes. That is still a hole, and half of the homes would bear an outage of only 17 s, not 23 s. So we left it.
- Two regions that are each too small to be staggered may be cut off together. For 26% of the contract that left 98.5 to 98.9% with 4,800 homes.
- Frequency under 49.82 Hz stops the word of calm, though no dip may have begun. At the release level, 49.85 Hz, an ordinary sag would.
