# Where a storm's time goes

**Today** followers apply a storm's entries after it, and acknowledgements wait at the gateway and not in the home. [The benchmarks](../docs/benchmarks.md) have the result.

**Problem.** With [one log](one-log.md) and [vouchers](proof-of-reports.md), `busy` still took 7.1 to 8.2 s on separate machines, and 23 s when a site was lost. On one core a node every row missed.

## The microseconds

`experiments/costs` sorts the nodes' profiles into parts. These are µs for a home, over all nodes, in the 5 s after a release. So they include calm's work, and the acknowledgements that came in time.

| | the roofline | `busy`, separate machines | `storm-field`, 1 core | a quarter of `busy`, 1 core |
|---|---|---|---|---|
| homes' packets through the kernel | 13.3 | 8.2, and about as much as the whole node in the tunnel | 15.0 | 15.7 |
| the rest of the gateway, with its ciphers | 4.2 | 8.2 | 8.7 | 10.2 |
| five applies | 3.5 | **15.4** | **18.7** | **17.7** |
| proofs | | 3.5 | 3.7 | 4.2 |
| the mesh, and compression | 1 | 4.7 | 4.3 | 8.5 |
| logs and the archive | 0.5 | 4.7 | 2.4 | 4.8 |
| Raft, the collector, scheduling and the rest | 0.5 | 9.3 | 7.2 | 12.8 |
| all | 23 | 54 | 60 | 74 |

Applying was the largest part that is ours, and nobody waits for four fifths of it.

## The bytes

In one of `busy`'s storms a node sent its peers about 100 MB, in 75,000 segments, and received as much. Its homes' own packets were about 700,000. So a fifth of its packets went between nodes.
Counters on each call, in a smaller and starved storm, gave the log 54% of those bytes, the gateways' calls 31%, and the vouchers 15%.

We had taken 2.3 GB a node for a sign that bytes were the limit. But half of that was the enrolment. We did not build these:

| | would spare, of the bytes between nodes | why not |
|---|---|---|
| The gateway keeps a report's signature until it is needed | a tenth | A dispute between two seats could no longer be settled at once |
| Only two followers get a storm's entries at once | three tenths | Commits would stall whenever one of those two did |
| Homes send straight to their leaders | a quarter | [It lost before](gateways.md), and 110 uneven shards make uneven nodes |

## Followers apply later

While a node is *crowded* its followers only sync. An entry waits for 5 s at most, so no backlog can build. One that is elected applies at once, as does one whose leader waits for it.

[This was tried before](cost-behind-the-gateway.md#what-lost), gained 2 to 4% on a noisy machine, and was dropped. Applying has since doubled, and the machine was quiet this time.

They stay back for 2 s after the crowd, and not 0.4 s as at first, so that catching up does not delay the last homes. That was not timed by itself: with the other changes of that hour, `storm-field` went from 3.8 to 3.6 s.

**Mistakes.** The fleet group's followers were held back too, which delayed a revocation. And a follower that has not applied an enrolment cannot vouch for its homes, so a leader hurries its followers after an order.

The first draft also held back Raft's own records. Under random faults, followers then answered each comparison of states 5 s late, and counted as not caught up.
A second reader found that the fleet group's followers were held back too. A change is in force only once three of them have applied it, so a stand-down or a token's revocation could wait 5 s in a storm. They are never held (`TestACrowdHoldsBackNoSeatOfTheFleetGroup`).

## Acknowledgements wait at the gateway

On separate machines the median wait was 5 s, and the p99 7.2. The machines' counters showed why. Reports were answered within 3 s, and the nodes then idled, because homes [held their acknowledgements](uneven-machines.md) until 3 to 6 s.
That window came from what the nodes had measured in calm, which was 17 to 60 µs a home on the same machines. With an earlier, lower estimate, homes had resent twice each, and waited 8.6 to 10 s.

| option | |
|---|---|
| Fit the constants again | They had been fitted three times. An estimate that is out by a factor of two is slow on one side or the other |
| Learn from the last storm | The first storm is as slow as before |
| The reply names a moment for the acknowledgement | A late moment leaves the node idle, and it needs a new option |
| **Homes acknowledge at once, and the gateway takes reports first** | Chosen. No estimate can leave a node idle. Devices of the first release obey too, since the reply sets `confirm` |

The home must then be told how long to wait for its answer. The gateway divides the work before it by the rate of the last half second. Reports that it has not seen count at calm's rate, since they may be queued in its link.

**The trap.** A storm's first answers come slowly, so that rate would tell the first homes to wait for seconds. If their gateway is then killed, they set the p99. So the delay passes calm's estimate only once the storm has lasted that long.

## What each gains

p99 in seconds, on a quiet machine of 32 cores. Each line adds to the one above. They are single runs, and runs of one build differ by about 0.2 s.

| | `storm-field`, 1 core | a quarter of `busy`, 1 core: two storms | `storm-kill`, 4 cores |
|---|---|---|---|
| 27634783 | 4.77 | 3.80, 3.67 | 1.37 |
| followers apply later | 3.96 | 3.13, 3.14 | 1.28 |
| acknowledgements wait at the gateway; profiled | 4.00 | 2.88, 3.16 | 1.44; 1.40 unprofiled |
| the simulator's cache misses | | | 1.16 |
| the shard fetches more ahead | 3.80 | | 1.36 |
| the ideal | 2.99 | | 1.26 |

On one machine calm's estimate is good, so the second change only brings the median forward, by 0.1 to 0.3 s. It is meant for machines that are misjudged.
In virtual time, on eight clusters with slow links that were drawn at random, the p99 was 2.2 to 2.8 times what the links allow before it, and 2.0 to 2.7 after.

**`storm-kill` measures the simulator.** Twelve cores play 240,000 homes, and a report waits 0.15 to 0.6 s in them before it is sent. The ideal is no faster than the product.
A quarter of a host's time was one read of each home's sensor, whose result was not used.

## On separate machines

Applying fell from 15 to 5 µs a home in a storm's first 5 s. But on one set of machines the median storm went only from 8.0 to 7.5 s, with both changes. [The runs](busy-on-machines.md) are single, and the machines were noisy.

**A wrong guess.** We had reckoned on 5 s. The tunnel's one thread is the limit, at under 200,000 packets a second, and a quarter of the cores stay idle. Acknowledgements now share it with reports, so the time to "saved" rose, from about 5 s on the first set to over 6 on the second.
Homes sent 2.7 to 3.2 packets each, against 2.7 at most. So what is left there is packets: resends, the tunnel's drops, and the fifth that goes between nodes.

## A lost site

With three of seven nodes killed at the peak, 1% of reports were not saved after 21 s. Homes had been told to resend after 4 s, and went back to their dead gateway at the second and fourth resends. So the third other gateway was asked after 20 s.

A first wait that long has already allowed for the queue. A device now halves its later waits, down to 1.5 s, and goes home only once. The third other gateway is asked after 2.5 times the first wait, not 5.
**That gain is arithmetic.** The one run that tried it was spoilt by starved machines, and its homes sent 5.9 packets each. **They did cause a collapse, and [are gone](lost-site.md).**
Halving down to 0.6 s gave `storm-field` 3.83 and 3.66 s against 3.80, with more packets, and was not kept.

A node also counts five packets for a home, not six, which is nearer to what the counters showed.

## A machine that slows just before a dip

`scenarios/small/uneven.yaml` throttles one node 5 s before the release, and kills another. It took 5.1 and 5.7 s, and 5.4 and 5.7 s at 7561ec7a, on a crowded machine. So it has not got worse, and nothing here mends it: a report's first resend still goes by calm's estimate.
