# Failover

**Today** each node probes [six others](leaders.md) ten times a second, and replicas start elections themselves. After 2 to 4 s any replica that could win campaigns, as a backstop. "The library" below is hashicorp/raft, which [has since been replaced](one-log.md). In virtual time
a killed leader is replaced in about 50 ms, and one that is cut off or paused in about 0.5 s.

**The problem.** A node killed at the peak may add one second to the storm, and the whole cluster must idle in under one core.
hashicorp/raft has one timeout for both: a leader sends each follower a heartbeat every tenth to fifth of it, and a follower looks
at the clock once every one to two timeouts.

**Options.**

| | kill to next commit | heartbeats a second, 12 groups |
|---|---|---|
| the default, 1 s (virtual time) | median 1.84 s, p99 2.58 s | 320 |
| 250 ms (virtual time) | median 0.47 s, p99 0.71 s | 1,280 |
| 200 ms (real processes, `experiments/engines`) | 0.41 to 0.57 s | 1,600 |
| **2 s, with elections started by us** | see below | 160, and 200 beats |

The heartbeats are worked out, not counted, and [most are no longer sent](calm.md#waking-together). Short timeouts also make a leader step down whenever its process is starved for a quarter
of a second, which is likeliest in a storm. We looked at lowering the timeout only on suspicion, but the library forbids one below the
leader's lease, which cannot be changed while it runs.

**What we do.** Failure is a matter of nodes, not groups. Ten times a second each node asks every other which groups it leads. A node is
lost when it hangs up or misses five probes. The probes are counted on the asker's own ticker, so a node that was paused blames nobody when it wakes, and
each is a round trip, so a one-way cut looks like any other. The answers also tell every node where each leader is, and a request
to a silent leader is abandoned the moment that another is known.

A replica with no leader surveys the others. If three have lost the leader, the one with the best log campaigns at once; ties go to one that has not just restarted, and then by an
order that differs from group to group, which spreads the leaders. To campaign, a replica hands its own Raft the message that means "call an
election now". That is the receiving half of a leadership transfer, but the library's bug (raft#696) is in the sending half, which
never runs. The survey does the work of a pre-vote, so a returning or half-deaf node disturbs nobody. The library's own pre-vote and
timers stay on as a backstop, and safety rests on none of this.

**Measured.** From the fault to the next commit, through another node, under load. Virtual time, 200 faults each, messages taking 0.5 to 10 ms, disks none:

| the leader is | median | p99 | worst |
|---|---|---|---|
| killed | 44 ms | 71 ms | 75 ms |
| cut off (as a pause looks to others) | 506 ms | 556 ms | 557 ms |
| deaf | 508 ms | 559 ms | 566 ms |
| mute | 509 ms | 555 ms | 581 ms |

With real TLS and files, five nodes in one process, all twelve groups had committed again 15 to 17 ms after a node closed its sockets
(median to worst of ten), and 27 to 35 ms on a heavily loaded machine. With four spinning goroutines to each core for 3 s, commits took
up to 0.7 s and there was no election in three runs.

**What went wrong.** We first let a seat stand once and left split votes to the backstop, thinking them rare. After a long spell with no
majority they are not: every seat is in one of the library's campaigns, and one of those collides with ours. The p99 from the healing of
the network to the next commit was 3.5 s. A seat now stands again after 0.3 s, doubling each time, and that p99 is 0.11 s.

**One failover in 4,600 took 0.4 s**, which `TestALostLeaderIsSoonReplaced` showed once in many runs. A dying leader's last entry can land between two seats' surveys,
so that each finds itself the best. Then they split the vote two to two; or the second stands a moment late, and deposes the winner without being able to win.
Either way the best seat sat out its 0.3 s. It now stands again at once, during its first 0.3 s only, if the survey shows one of those two things. A shorter
wait for everyone would have been simpler, but a starved candidate would then undo elections that it was about to win.

| kills, in virtual time | count | over 125 ms |
|---|---|---|
| before | 50,381 | 11 |
| seeing a split vote, which we thought was all of it | 167,834 | 20 |
| and seeing that it was deposed | 257,920 | none |

**Limits.** A leader whose process is frozen for half a second is replaced, whatever the reason. So is one on a link with round trips that long.
A leader that is cut off takes up to 2 s to notice, in which it commits nothing. Leaders are [moved back](leaders.md) when a node returns.
On [slow disks](slow-disks.md) each of these waits grows with the time that a sync takes.
If a survivor also has links that work one way only, the tail is long. Of 2,000 such kills with syncs of up to 120 ms, the median took 0.8 s and five took 12 to 21 s.
Standing again at once neither causes nor cures that (four did without it). A gateway that cannot reach the leader has no way round, and its devices go to other gateways.
