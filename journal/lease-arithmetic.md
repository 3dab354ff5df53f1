# Lease arithmetic: two sums, and two clocks

**Today** each shard's [`ledger`](../internal/core/ledger) keeps a floor of what is surely armed, and a ceiling of what might respond. Leases leave the floor by a clock that
never runs slow, and the ceiling by one that never runs fast. Both clocks are in the log and carry over a failover, and neither uses a wall clock.

**Problem.** The cluster never knows which plan a device holds, only which it might. It must still report a capacity
that is surely there (promise 2) and never let too much be in force (promise 5), through lost and late packets, and
through failovers whose length nobody measured.

## Two sums

In [`experiments/rollout`](../experiments/rollout), a planner that believed what it had sent put between 91 and 109% of
a 2,000-device region's share in force, and between 58 and 141% of a 117-device one's. With a ledger neither passed 105%.

- The **floor** takes the *least* of the plan acknowledged and the plan sent, until the *earliest* it could expire.
- The **ceiling** takes the *most* of those and of a response still running, until the *latest*.

Two plans a device are enough, because a device takes only the reply to its newest request.

The earliest expiry is *when the plan was first sent, plus the time held and the time left that the acknowledgement states*. The obvious
rule, arrival plus time left, is wrong by however long the acknowledgement took; the spike's checker caught it as a
planted bug. Without the time held, a plan acknowledged by the next renewal, 20 s on, left the floor 20 s before it truly
expired. When the floor would not last two check-in periods (short leases), the reply asks for an acknowledgement at once.

We first meant to count a device as zero while it has an unacknowledged grant with a shorter lease. We cap the floor's deadline at *when the held
plan was sent, plus the new lease* instead, which is as safe and leaves no hole when a contract shortens the lease.

## Time across a failover

Deadlines are replicated state, so they cannot be in any one node's clock.

| option | |
|---|---|
| Wall clocks | A jump lengthens a lease, so we ruled them out from the start. |
| One log clock that stops during an election | Safe for the ceiling. It lengthens every lease in the floor by the outage, as etcd's elections once did. |
| Empty the floor at each failover | Safe and simple. Reported capacity stays low until each device has come back, up to 25 s, against a target of 2 s. |
| Exchange clock bounds by round trips | Works, but is a second protocol, with state outside the log. |
| **Two clocks, and the nodes' clock readings in the log** | Chosen. |

The ledger has a *fast* clock, which never moves less than true time, and a *slow* clock, which never moves more.
The floor expires by the first and the ceiling by the second. Each entry carries the newest reading that the leader had
heard of each peer's clock. A peer that then leads knows that the last entry was stamped *after* its own clock showed
that reading, which bounds the gap with no assumption about delay. The fast clock moves by that bound, and the slow clock
not at all. A leader whose machine has rebooted since has no such reading, so the fast clock leaps a whole lease: the third option,
as the special case. So elections prefer a seat that has stayed up. It is 40 lines of `ledger/clock.go`, pure, and tested against true time.

**A restart is not a reboot.** Readings were at first keyed by process, so restarting all five emptied the floor, though
`CLOCK_BOOTTIME` had run on. They are now keyed by the kernel's boot id, the container's clock offsets and the node. With 1,000 devices
and all five away for 3 s, 97% is reported 1.1 s after the last start, which is the census, and was after 17.4 s. Our first test,
of 30 s away, passed before the change too: by then every device is due, and comes at once. The short outage is the hard one.
On real processes, `scenarios/restart.yaml` at 19,200 devices took 1.4 s after 3 s away and 1.6 s after 30 s (one run).
A reading below the last from its clock, as after restoring an image of a machine's memory, bounds nothing.

**A hole that we nearly left.** A leader can stamp an entry, stall, lose an election, win the next, and only then
append it. The slow clock would count the time between twice. So a stamp names its term, and an entry that reaches the
log in another term changes nothing.

## Replaying after a restart

At 240,000 devices the floor survived a restart of all five, but was reported only after 6.3 to 7.2 s. Each node replayed all twelve of its logs at once, though an answer waits only for the two or three that it leads.
Now [a follower waits](../internal/cluster/multiraft/replay.go) while a leader on its node is replaying. In a model with one core a node, every group serves again after 2.3 s instead of 5.4 s.
On real processes the gain was smaller: [the figures](reserve-runs.md#restarts). Snapshots twice as often would halve the replay, but [calm](calm.md) has no writes to spare.

## Expiry without timers

A heap or a wheel costs memory and work at each of 12,000 renewals a second. The ledger keeps only the earliest
deadline, and passes over all accounts when that is reached, at most four times a second. In calm that is about once a
minute. A lease leaves the floor up to 250 ms early, and the ceiling up to 250 ms late.

## When does a silent device leave the ceiling?

Today, about two seconds after its lease's end, on [word of calm that the devices date](hand-over.md#word-of-calm). What follows is how we got there.

Its lease is over, but a response that began in time may run on for 15 minutes. Waiting that out would leave a cut-off
region uncovered for most of a 20-minute partition. The reference meter could say that the grid is calm, but its trace is dated in
cluster time, which must play no part in leases, and it is one box. So devices vouch: a request says *quiet* if its
meter has read above the release level for longer than any load stays off. When [most devices](belief.md#the-vote) say so, the
leader marks its entries, and accounts that expired over 20 s earlier leave. This assumes one synchronous grid, and
that most packets arrive within a few seconds; without such word the ledger waits out the sustain time.

**Twenty seconds was too long for homes that lose power.** They are excused for one lease, and their room came free 20 s after
that: with a quarter of a region dark, 79% could be delivered when the excuse ran out. The 20 s only allow for a request's unknown
age, and a request that names a plan was made after that plan was granted. So a shard also dates its own devices' word by the
plans that they name, with no assumption about delay, and allows a second for one meter to see a dip before another. While there is
a gap, recalled devices come every second, so the word is fresh just when it is needed. The same run now holds 100%, and so does one
with 40% dark. A region that is wholly cut off has no votes of its own, and still waits 20 s for the other regions' word.

**What the slack had hidden.** The property test failed at once (seed 6). A request made just before its lease ended arrived
after the account had left the ceiling, and the ledger believed it and renewed a plan whose room was another's by then. Only the
20 s being longer than a request lives had prevented that. Now a request cannot raise its account's ceiling, unless the ledger is
[learning after a restore](belief.md). Our first fix ignored only a request to an *absent* account, which a second late request gets round.
