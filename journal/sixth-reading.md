# A sixth reading

The reader wrote none of these changes. "Sound" means that reading found nothing, unless a run is named.

## The bugs that were open at 7561ec7a

We compared each test that was marked at 7561ec7a with its text at f2164a04. The helpers that they call were not compared.

| what we meant to show | at f2164a04 |
|---|---|
| The bugs that we set out to mend have lost their marks | All but one of [H57](bugs/H57-slowed-link-went-on-offering.md)'s two tests |
| A dip gets 97 to 105% from loads that vary, in a cut too | **No:** [C239](bugs/C239-relays-that-rise-together-in-a-cut.md) |
| Their tests keep their assertions | **Not all.** Tests of B71, B74, C160, C172, C220, C233, H14, H19, H55, H56, H70, H121, O50 and O151 were rewritten, replaced or deleted. [An earlier reading](promise-check/second-reading.md) judges most |
| A sound fleet of 600 homes is paid in full in 20 runs of 20 | Yes. We played the 20 seeds of `TestASoundFleetIsPaidInFull` once, a few commits later. They are not new seeds |
| The cores and `device` end smaller | **No.** Without tests, `internal/core` grew from 15,491 lines to 27,994, and `device` from 3,020 to 3,615. That includes new features, and code that moved in |
| Somebody else has tried to break each mechanism | **Not shown** for [orders](orders.md), [the record of availability](availability-record.md), [forgotten time](forgotten-time.md) and [answering after a restart](answering-after-a-restart.md). We read the cores of the first two, and found nothing. We read only the pages of the others, and wrote no test against any |

| test of | what changed | verdict |
|---|---|---|
| C160 | It asks the record, and not the shard | Sound. The record is what users get. The test also demands that the shard's bound did fall |
| C233 | It reads what homes hold on a cluster, and not the shards' limits | Sound for the new design, but narrower: its homes all check in, and it does not set up uneven shards |
| C232 | The block is booked before the lease is shortened | Its assertions stand. The first order of events is refused, which has a test of its own |
| B236 | Its sustain time is 15 minutes, and not zero | The assertion stands. We did not try the first input |
| O50 | No test has its name | Not judged |

## Longer waits, and two limits of 10 s

[The fifth reading](fifth-reading.md#doubts-about-resends) doubted `Envelope.ReturnTimeout`, after which a ledger stops allowing for a thief's plans.
In a throwaway test, a stolen gateway named random waits and spreads, and answered late, amid random dips. Each cell is the longest that it kept a home from the other gateways, in 2,000 seeds. In brackets it named no spread.

| the envelope's silence | allowed | no packet lost | one | two | three |
|---|---|---|---|---|---|
| 40 s, the default | 130 s | 87 (87) | 101 (101) | 115 (114) | 129 (127) |
| 10 s | 40 s | 27 (27) | 36 (35) | **45 (44)** | **55 (51)** |
| 4 s | 22 s | 16 (16) | **24 (23)** | **32 (30)** | **40 (35)** |

**The doubt named the wrong cause.** The longer waits add at most 5 s here. But the limit allows for few lost packets, with or without them. A thief that chose its moves might do better than a random one.
By reading, a home that is kept longer can hold a plan that no ledger counts. We did not show that in a fleet.

`Ledger.frozenInCalm` was only read. A request that is over 10 s late keeps a response in the ceiling for longer, which costs room and cannot overshoot. If the home then stays silent for a lease, its response can be taken for a false one. One such request makes no suspect.

## Changes

| commit | change | verdict |
|---|---|---|
| 4f9620ee | the second checker counts a change's lease from its confirmation | Sound. It is looser by up to a second, and followed a failure. But promise 5 does not say when a change begins, and none can begin before its request arrives. Five forgeries must still fail |
| 47d04afb | `share_w` under a proposal | Sound. It changes only what is shown |
| 5b9443ae | no rate is lent on under three trains | Sound. The changed test keeps its assertion |
| b803e3d1 | no empty appends to a busy follower | Sound. We began a test of followers that fail amid entries, and did not finish its set-up |
| 8eb19f02 | slow nodes keep their homes | Sound. It only removes, and the tests that went were that mechanism's |
| | a node pairs first the shards in which it would vouch | Sound. A pass visits each shard once, and a false claim to lead changes only the order |

b62fa5df and b09200b8, which add rules to the promise check, were not read.
