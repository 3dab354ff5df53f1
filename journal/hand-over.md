# A hand-over with no hole

**Today** a silent region lends each watt of its share about 1.1 s after the lease that held it has ended, and the others arm it at their next
check-in. Meanwhile everyone plans for 104.5%, which pays for that lag. The share comes back only as fast as the region refills it.

**Problem.** With the largest region cut off, the fleet fell to 71% of the contract and stayed at 88%, while 1.9 times the contract was on offer.
The measure of the reserve left cuts out, so we had written this down as a limit.

## The arithmetic

A region's leases end over one check-in period. For 30% of the contract and 20 s that is 1.5% a second. The fleet may be between 97% and 105%, and drift
in the silent homes takes about 0.5% of that. So from a lease's true end until another home holds its power, there are about 4.5 s. It took 25.

| step | then | now |
|---|---|---|
| the ledger's date for a lease's end is late | 0.4 s | 0.3 s |
| word that no dip had begun by then | 20 s | 0.5 s, or 0.8 s in a small fleet |
| the gap must last, and be 2% of the share | 3 s | nothing: silence has shown long before |
| news, and the borrower's echo of the last loan | 1 to 2 s | 0.2 s |
| a home checks in and takes the share | at once, for up to 3% a second | the same |

| option | |
|---|---|
| Standby plans, which start at a set time unless the home itself has seen a dip | Lag about 1 s. But a loan then has two phases, and the ledger a third plan. Not built. |
| Leases of uneven length, to end more slowly | Every home would lapse sooner in an outage of the cluster. Not built. |
| **React, and make each step short** | Chosen. |

Each part was then taken out in turn. These are single runs in virtual time, with 12,000 devices on the field network and 30% of the contract cut off.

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

One assumption is new: that a third of the homes see a dip within 0.2 s. A reading takes 0.15 s, and a silent home needs one too before it responds.
If the others took a whole second and the silent homes no time, 0.8 s' worth of leases could be lent twice.

We first allowed 0.5 s, and two tests failed now and then by a hair. The borrowers were at most 1% of the contract behind their aim, and mostly at it.
The rest was lost in the lender's ceiling, which held 1.5 s' worth of ended leases. In a small fleet chance makes that over 3% of the contract.
A dip then freezes it there, and 4 to 5 s of restored homes come on top.

| least reserve, in virtual time | 0.5 s | 0.2 s |
|---|---|---|
| a lease of 60 s, 8 runs each | 98.1 to 98.9% | 99.4 to 100.0% |
| a dip at 114 to 121 s, with the silent homes still in force; 14 and 8 runs | 97.3 to 99.8% | 98.5 to 99.5% |

One run of all 31 seconds then gave 98.0% at the least. A step in frequency on a network with no delay is the hardest case for the shorter allowance. In six such runs the plans in force stayed under 104.4%.
We also tried dating a calm by the earliest of its words, which frees restored homes up to 1.5 s sooner. It gave no gain that 8 runs could show, and it spends the margin for a late release, so we left it out.

## Giving it back

Budget that a borrower has given up and the lender has not yet filled is a hole too. So a lender recalls only 3% of the contract beyond what it has
filled, shared among its borrowers, and they take it from the first homes to check in.

## A dip in the hand-over

The dip itself gets what was armed. Then the silent homes that answered it stay in force until their load is back on, though their leases end. If *S* is their
power, promise 5 allows a reserve of at most 105% − *S*. **That is the least hole.** *S* is at most the region's share. It grows as leases end, and falls evenly to nothing
over the 45 s after the release. For 30% of the contract the worst dip is one just as the leases begin to end. *S* then reaches 18%, which leaves 87%.

A home used to draw its restoring delay itself, so a shard had to assume 45 s for all. Now [its plan names the delay](restoring.md),
and each account leaves the ceiling at its own moment. We keep within about 6% of the bound. A restored home leaves the ceiling some 4 s late, 2 of them
allowed for a sensor that is released late; the rest is the lag above, and the 0.5% that is left free. So the reserve is short of 97% by no more than *S*, which is what the test demands.

Silent homes could be restored first, in 12 s. But a home cannot know how many others are silent, and if all were, load would return at 8% a second.

## What we got wrong

- **Leases do not always end evenly.** After a storm, or the fleet's start, they all begin in one second. Now a home that came with a crowd is put partway through
  a usual interval, and its lease as far on. No home has over 2 s less left than it might in calm. Our first try spread the crowd evenly over 1.25 periods, so its first returns overlapped
  its second, and it left out homes that had been recalled. Leases then ended a third faster than in calm.
- **The last spare homes come too late.** When the offers only just cover the gap, every one of them must check in, which takes a whole period. The reserve
  sagged to 96% of what they could give. So a shard that will need most of its spare power calls those homes three times as often, from when the leases are overdue.
- **A silent shard found its voice.** It counted as heard once an eighth of its devices had voted, and as they expired, old votes became an eighth. It recalled its loans
  in mid-hand-over, and the fleet fell to 85%.

## Limits

- A lease of 60 s ends twice as fast, and leaves 99.4% or more with 14,400 devices. It was 95 to 97% until crowds were spread better, the beat was halved and the word of calm made fresher.
  Leases that end at over about 4% of the contract a second leave a hole of some seconds.
- Under droop a lender keeps the slope of its steepest level, and a staircase that thins out at random is uneven. With 24,000 devices that left 99.0%, but with 4,800 anything from 89 to 97%.
- Frequency under 49.82 Hz stops the word of calm, though no dip may have begun. At the release level, 49.85 Hz, an ordinary sag would.
- A home whose sensor sticks after it has fallen silent responds unseen. One that is heard responding, before or after, is counted. For the rest a lender keeps back
  one home's rating until all are heard again, and plans stop 0.5% short of the ceiling. Many such homes in a small fleet could still pass it: nothing tells them from the others but waiting out the sustain time.

**Slow sensors.** A second reader noticed that a notice delay of 0.2 s assumes a reading every 50 ms, while the agent accepts slower sensors.
Those now date their word back by their own extra delay (`device.TestASlowSensorDatesItsWordOfCalmBack`). The time that a dip takes to cross the grid is not allowed for.
