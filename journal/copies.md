# A resent request stays out of the log

**Today** a leader answers a copy of a request from its state, and no node proves, stores or applies it. That spares a twelfth of a storm's bytes between nodes when few homes resend, and more when many do.
**A report still costs about 65 µs, against a target of 40.**

**Problem.** In 24 storms of a third of `storm-field`, a report cost about 100 µs when homes sent 3.5 packets each, and 140 when they sent 5.5. So each further packet cost 20 µs, of which the kernel takes about 7.
A gateway merges the copies that it sees. But a resend goes to *another* gateway, which forwards it. We counted the log of one starved storm of 120,000 homes:

| | new | the home's newest request again | the same, within one entry | an older one |
|---|---|---|---|---|
| reports | 119,914 | 209,222 | 58 | 2,186 |
| acknowledgements | 121,076 | 132,284 | 233 | 4 |

So three requests in five were proved by two nodes, stored by five and applied by five, and changed nothing.

## The design

Before it makes an entry, the leader [takes out](../internal/core/shard/copies.go) each request that has its home's newest number and nothing left to store. It works out the answer with the code that applying uses, and gives it only once the entry is committed.
So a deposed leader answers none. A report that was not proved the first time still goes through the log. `prearm_shard_copies_total` counts the copies.

A home sets its clock by the time in an answer, and this answer has the last entry's. So the leader does this only within 200 ms of a commit, as in any storm.

| option | |
|---|---|
| The leader remembers its latest answers | Every request would pay for a table that the state already is, and a revocation would have to clear it |
| Answering after the commit, with that entry's time | Each copy would be read twice, and might by then need the log |
| Older requests, and copies within one entry | They are under 1% of the copies |
| Answering with no commit | It is quicker, but the leader may have been deposed |

## What it gains

[The bytes](previews.md#what-it-gains) between nodes fell from 593 to 545 a home, at 2.42 packets.

### Real processes

The builds ran side by side on a machine of their own, and changed cores from run to run. The switches are in the variant `cheaper-nodes`.

| a third of `storm-field`, six runs each | µs a report | packets that a home sent | p99, s |
|---|---|---|---|
| before | 97, 120, 91, 107, 116, 87 | 3.5 to 4.2 | 2.91 to 3.05 |
| copies left out | 92, 114, 116, 113, 110, 107 | **3.9 to 5.2** | 2.98 to 3.14 |
| [fewer wake-ups](fewer-wake-ups.md) | 93, 130, 109, 107, 92, 86 | 3.5 to 5.4 | 2.89 to 3.20 |
| those two, and previews | 110, 99, 94, 122, 111, 94 | **3.9 to 5.2** | 3.02 to 3.12 |

**A wrong guess.** We expected a fifth less, and at this size there was no gain: homes sent more. At an equal number of packets the last row is about a tenth cheaper than the first.
So small a fleet is told to resend within a few tenths of a second, and packets queued for that long in the simulator's three cores. We suspect that quicker answers to copies lengthened that queue, but have not shown it. At full size homes sent fewer.

| all of `storm-field`, three pairs | before | all three changes |
|---|---|---|
| µs a home in the first 5 s | 66, 67, 66 | 61, 63, 64 |
| µs a report | 65, 74, 69 | 64, 65, 69 |
| packets that a home sent | 3.13, 3.25, 3.14 | 3.05, 3.13, 3.04 |
| p99, s | 3.41, 3.49, 3.42 | 3.44, 3.44, 3.33 |
| to "saved" | 2.51, 2.61, 2.55 | 2.49, 2.49, 2.38 |

`storm-kill` did not change. It took 0.96, 0.90 and 0.94 s before, and 0.97, 0.93 and 0.92 s after, with 0795db24 and 1d594549 in turn. Its reports queued for up to 0.37 s in the simulator, [which limits it](a-flat-profile.md#what-lost).

A quarter of `busy`, with one dip, gave only one pair that can be used, since other tenants took up to 790 core-seconds of a run. The first 5 s cost 85 µs a home before and 76 after, homes sent 3.44 and 3.25 packets, and the p99 was 3.57 and 3.44 s.
In another pair the old build did not finish in time, and the new took 79 µs and 3.41 s. In the third both collapsed, and broke the promise to act within a second, with the simulator's hosts up to a second late.

## Why 40 µs is still missed

A home's four packets cost the kernel 13 µs, and [five applies](cheaper-followers.md) about 16. Each request that a home resends costs the kernel and a gateway about 10 µs more, whatever the leader does. By arithmetic those come to 37, before any cipher, proof or log.
About 20 µs come after the first 5 s: the followers' applies, and the snapshots and stubs that follow a storm, which were 5 µs in one profile.

| tried | |
|---|---|
| A profile-guided build | 2% off applying, with both builds on one core: 8.71, 9.05, 10.71 s against 8.88, 9.21, 10.86. A report took 123, 107 and 104 µs, against 127, 100 and 97. It compiles everything twice, and was not kept |
| Joining replies, or requests, in the kernel (GSO and GRO) | Not built. Both need one address for many packets, and each home has its own |

So the target needs fewer resends, or [fewer replicas that apply](cheaper-followers.md#followers-that-copy).
