# A shard holds its share on a lease

**Today,** with seven nodes or more, a shard renews the lease of its share by being heard by half of the nodes. If over half have not heard it for a whole term, up to 32 other shards borrow the share.
The rules are in [`standby`](../internal/core/standby/standby.go), and [shard/standby.go](../internal/core/shard/standby.go) joins them to the [loans](loans.md).

## The problem

Fifteen nodes lost one site of three, and then one more node restarted. Five shards of 15 stopped, and so did the fleet group. The reserve stayed at 68% until an operator ran `cluster decide`.
Only a lender could make a loan, and these lenders could commit nothing. [Pledges](pledges.md) mend the restart, but not a fourth node that stays down, or one that restarts in the first seconds.

## The options

We chose by argument, and built only the last.

| option | |
|---|---|
| The fleet group grants the leases | It stops in the very case that we mean to cover. Its loss would then end every share |
| Each pair of shards leases to each other | Neither can tell a dead partner from a cut link. Each must give up as much as it takes, which gains nothing |
| Three of the shard's own seats say that it has committed nothing | No lease is needed, and a shard that is cut off goes on. But it covers only a restart: with three seats down, nobody can say it |
| A fixed panel of nine nodes | Flat traffic, but five nodes of 60 could then disarm the whole fleet |
| **Every node is a witness** | Chosen. A leader tells four of them in each half second, in turn, so its traffic is flat too |

## Why it is safe

1. *The quorums meet.* A renewal needs half of the witnesses, and a lapse needs over half, all silent through one whole term. So the shard's first entry after such a silence finds its lease over.
   No plan outlasts the lease. Every time is a bound on one machine's monotonic clock.
2. *A witness promises nothing, and keeps nothing on disk.* After a restart it speaks only of leases that were committed since. So an old disk changes nothing.
3. *Responses outlast plans.* A taker waits for the evidence of calm that a lender would, but cannot know the silent homes' slots, so it waits for all load to be back. The lease leaves out the room for faulty sensors.
4. *A taker may know an older lease.* All since the last renewed one are *at stake*. The shard neither lends that, nor says that it has shrunk by it, nor lets a smaller contract be recorded.
5. *Two takers may know different leases.* So all that are at stake have the same takers, witnesses and term. To change those, the shard first has an empty lease renewed by the old witnesses.
   That also makes a change of nodes safe, with no joint quorum. It leaves about a second in which a failure would not be covered.
6. *Coming back needs no timer.* The shard withholds what each taker may have, until that taker has committed to take no more. What it took is then an ordinary loan, and is recalled as the homes fill it.

### Takers that are lost too

A lost site takes a third of the takers with it. With fixed parts, 10 of 14 would be taken, which by arithmetic leaves about 91% of the contract.
So the others divide the part of a taker that fell silent before the lease ended, and has lapsed too. That taker knows that it was away, and takes nothing. They need not agree on who is absent: each can only underestimate.
A part is at most doubled, which bounds what a returning shard withholds for a taker that is still away.

## Measured

Fifteen real nodes and 15,000 homes, in 15 regions, shared four busy cores. A site was killed, and one more node restarted 1 s later. The fleet group and five shards had no leader throughout. One run each:

| | reported meanwhile | then | share back after the site returned | least reported as it came back |
|---|---|---|---|---|
| at 7561ec7a | 68% | 68%, until `cluster decide` | | |
| cover of 100%, lease of 120 s | 68 to 70% | **97.4% at 132 s,** 101.9% at 144 s | 16 s | 101.1% |
| the default cover of 25%, lease of 30 s | 68 to 70% | 85% at 42 s | 8 s | 100.6% |

The second is all that its contract allows. In an earlier run of the first, the whole machine seems to have stalled for 30 s just as the leases ended. It showed 70% at 149 s, and 100.5% at 165 s.

`scenarios/site-and-restart.yaml` plays both kinds of restart on nine real nodes, with 6,000 homes, a lease of 30 s and a cover of 100%. In one run on a busy machine every promise was kept, through a dip in each outage.

| the node restarts | under 97% was reported for | by |
|---|---|---|
| 15 s after the site is lost, and is down for 2 s | 2.4 s | [pledges](pledges.md) |
| 1 s after, which stops two shards of six until the site returns | 38.5 s | the takeover |

In virtual time, nine nodes lose four, and with them the fleet group and two shards of six. With a lease of 30 s, 97% is reported after 38.9 s, and the share is back 7.5 s after the nodes are.

`testdata/cut-site.yaml` cuts those four off instead, so that the two shards keep their majorities and their homes. Each of three planted bugs breaks promise 5 there: a renewal by four nodes of nine,
a takeover that does not wait for calm, and a return that forgets what was taken.

## What it misses, and costs

- **The aim was one lease, and it takes 12 s more.** A plan granted just before the fault lasts a whole lease, the term adds 2.5 s, and the takers' homes must then check in.
  The silent homes stay truly armed for most of that lease, but may not be reported. Taking over as each plan ends would need the shard to promise when they end. We did not build that.
- **A shard that reaches under half of the nodes gives up the parts of the takers that it cannot reach,** even if they are dead and take nothing. It cannot tell that from a cut. The others [waive the lease](bugs/N425-a-large-zone-disarms-the-fleet.md).
- If so many nodes restart within that lease that a majority no longer remembers the shard, nothing is taken over.
- After all machines reboot, every lease has lapsed, since nothing bounds the time. Homes keep their shares, and get no new plan for those until the takers have answered, or for 5 s at most.
- With five or six nodes there is no lease: a majority of them holds a majority of every group.

## Attacked

A second reader tried these, by reading, and none broke promise 5: a renewal that is delayed past a lapse; a deposed leader's notice to a witness that has restarted, or whose machine has rebooted; a minority that still has a lease of an earlier form;
a taker that returns while others divide its part; and a taker's own lapse after it has borrowed. A stolen seat can forge a lapse of its own shard, which is within what a stolen node can do anyway.

## Wrong turns

- The first design booked the takeover at both ends as a fixed loan, with no word from the taker. That is neat, but fixed parts lose the dead takers' third.
- The next settled a return by time: any summary from 2 s after the renewal would show all that was taken. But a shard at rest is vouched for with no entry, so its summary proves nothing. Hence the explicit answer.

## Why a takeover cannot be made to fit one lease

The aim is met for a restart by [pledging sooner](pledges.md#how-soon-to-pledge), so that no group stops. Where one does stop, these remain:

- **The time.** After a storm, every home of a shard gets its plan within a second or two. If the shard stops then, and the takers cannot know that it did not, all of its share may be in force for one whole lease.
  Promise 5 leaves 5% for anything granted before that. So 97% can be reported no sooner than a lease and the takers' check-ins. Only shorter plans in calm would change that, and they would shorten every outage that the homes ride out.
- **The cover.** `cover_percent` is a term of the contract: how far a region may go above the share that was sold for it. With 32% of the regions stopped, the rest give 68% × 1.25 = 85%.
  A larger default would put power where the operator never sold it, in contracts that are already stored.

On nine real nodes with 6,000 homes and a lease of 30 s, one run each, with every promise kept:

| the node restarts | under 97% was reported for |
|---|---|
| 1 s after a site is paused, under the default cover | 2.4 s. The true reserve never fell under 101% |
| 1 s after a site is killed | 2.2 s, where it was 38.5 s |
| together with the site, under a cover of 100% | 38.5 s |

`site-and-restart.yaml` now plays the last two.
