# Acknowledgements first

**Today** a gateway that is behind serves [the newest request first](newest-first.md), of either kind, and there is [one timer](resends.md). This design needed to be told the network's rate.

**Problem.** `growth` took about 5 s against a target of 4, and we had put that down to the machines' network. Their counters said otherwise:
most nodes had sent their last reply after 3.5 s. But 2% of devices lose a packet of the second exchange, and each then waited
2.5 s, because an acknowledgement queued behind all the reports and its timer had to outlast that queue. Those 2% were the p99.

## A model, to choose what to try

`go run ./experiments/queueing` has 15 nodes that each carry so many packets a second, and nothing else. It gives the old order 3.25 s
at p50 and 4.87 s at p99, where machines had measured 3.2 to 3.5 and 4.9 to 5.2. It is kinder about a kill: they took 5.8 to 6.1 s.

| replies | resend: report, acknowledgement, ms | p50 | p99 | p99 with a kill |
|---|---|---|---|---|
| in order | 2,545, 2,545 | 3,253 | 4,869 | 5,326 |
| in order | 2,545, 1,600 | 3,346 | 4,793 | 5,244 |
| reports first | 2,545, 2,545 | 3,390 | 4,742 | 5,085 |
| reports first | 2,545, 1,067 | 5,308 | 6,985 | 7,417 |
| acknowledgements first | 3,200, 600 | 2,939 | 4,847 | 5,227 |
| **acknowledgements first** | **3,200, 1,067** | **2,610** | **4,365** | **4,834** |
| starts spread over 3 s | 700, 700 | 2,462 | 4,544 | 6,116 |
| starts spread over 3 s | 1,000, 1,000 | 2,357 | 4,586 | 4,859 |

A short timer is safe only where the wait for that reply does not grow with the queue. A spread does nearly as well, but must guess the
rate: with a node dead the guess is wrong, and short timers feed the queue. Serving whichever device would resend soonest gained at most 0.15 s more.

## On machines

Five nodes and 800,000 devices, which is the load on each node of `growth`, with the scenario cut to 18 s. That is too short for
the last few devices. Every run is shown; the rate is in thousands. One of the five machines was slower than the rest, and by a different amount each minute.

| | rate | p50, ms | p99, ms |
|---|---|---|---|
| before | 220 | 3,398 | 5,008 |
| with fewer bytes between nodes | 220 | 3,221 | 4,884 |
| **acknowledgements first** | 220, 220, 250 | 2,550, 2,622, 2,577 | 4,378, 4,458, 4,458 |
| and [drops sent again](packet-rate.md#one-rate-does-not-fit-all-machines) | 250 | 2,501, 2,623 | 4,487, 4,652 |
| a quarter of the rate kept for replies, not 6%; the first without resending drops | 220, then 250 | 2,758, 2,616, 2,524, 2,542 | 5,070, 4,489, 4,431, 4,598 |
| an arrival charged as 1.35 packets | 280, 300 | 2,440, 2,715 | 4,299, 4,437 |
| the same, and lanes that forward every 50 or 100 ms | 300 | 2,576, 2,548 | 4,262, 4,258 |
| the same with three threads, to leave the tunnel a core | 300 | 2,679 | 4,619 |
| the inbox kept in order for 1.5 s, with various of those | 260 to 330 | 2,692 to 2,862 | 4,852, 4,617, 4,340, 4,570 |

**Chosen:** the plain form. Clerks that open no longer wait for a paced socket, so the queue forms after the commit, where the gateway knows what
each reply is. The reply to a report names the short timer, and the next reply sets it back, so no device had to change. Slower lanes gained 0.15 s,
but with 15 nodes the shards' own pace is already 50 ms. Holding replies to 6% while reports pour in made no difference here, and took `storm`
from 1,098 and 1,041 ms to 1,002 and 999.

**What it costs.** "Saved" is heard later: at 240,000 devices its p99 went from 850 or 870 ms to 915 to 950, though the report itself reaches the disks sooner.
The wait there is as it was (1,031 and 993 ms before). A device at a dead gateway waits 3.2 s, not 2.5. With one node in five killed, which is harsher than
one in fifteen, p99 went from 7.1 to 7.5 s and p50 from 4.2 to 3.0.

**Wrong guesses.** That a gateway could work out an acknowledgement's wait from its own queue: the reports that it has not yet read are
in the tunnel, where it cannot see them, and in a trial with a slowed socket most devices resent, and p99 was 7 s. And that the tunnel's one thread was the limit. The whole machine
is 85% busy: the node has 1.4 of its four cores, and carrying its packets takes about 1.6.

[The benchmarks](earlier-benchmarks.md#on-separate-machines) have the full size.
