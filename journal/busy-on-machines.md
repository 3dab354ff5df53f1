# A million homes through seven dips, on separate machines

## The question

One machine of 32 cores cannot play `busy`: its seven nodes alone take 28, and the homes as many again. Loopback also hides what a packet costs, and the 30 ms between sites.
At 7561ec7a, on separate machines, its seven storms took 21.7, 22.1, 50.2, 49.0, 36.7, 20.6 and 20.0 s.

With no signature checked for each report, and one log and one call a beat for each node: **is the worst storm within 3 s, or 1.3 times the ideal on the same machines? If not, what limits it?**
And with a site lost at a peak, is it within 10 s, with no lease lapsed?

The smallest cluster that answers this has seven nodes and 16 hosts of 4 cores, and an observer of 8. `experiments/machine` is each machine's part.

## The answers

These are virtual machines with packets of 1,500 bytes, whose traffic goes through a tunnel that runs on their own cores. Their speeds vary between runs, and between machines by up to twice.
Each row is one run with a fresh seed. Every run of the product kept every promise, and no lease lapsed.

| commit | run | p99 wait of the seven storms, in seconds | packets that a home sent | hosts' lag |
|---|---|---|---|---|
| 7561ec7a | `busy` | 21.7, 22.1, 50.2, 49.0, 36.7, 20.6, 20.0 | | |
| 01cb53e5 | `busy` | 10.0, 9.2, 8.8, 8.9, 8.6, 8.7, 9.4 | 4.2 to 5.2 | 0.24 s |
| 01cb53e5 | the ideal, with the homes' own resend time | 7.3, 7.9, 7.3, 7.8, 8.6, 8.3, 7.2 | 13.9 | |
| d2704111 | `busy` | 7.3, 7.9, 7.2, 7.2, 7.1, 7.1, 8.2 | 2.7 | 0.40 s |
| d2704111 | the ideal, resending after 3 s | 5.5, 6.0, 5.6, 5.5, 5.9, 5.6, 5.7 | 2.5 | 0.34 s |
| d2704111 | a site lost in the third storm, and back 40 s later | 7.1, 7.2, 23.0, 12.1, 12.2, 13.0, 11.6 | 3.5 | 0.36 s |

**A wrong guess.** We first took the ideal for a floor as it stood. By that, 01cb53e5 was within 1.16 times it, and had met the target. But the ideal's homes sent 14 packets each: it was choking on its own resends.
Told to resend later, it takes 6.0 s. We had expected 3.3 s from counting packets.

**Between the two commits,** the [pacing](storm-pacing.md) was fitted to the new costs, so that homes resend half as often. That took about 1.7 s off a storm.

**What limits d2704111.** In a storm a node's four cores are about 90% busy for three seconds, and nearly half of that is in the kernel. A node sends up to 45 MB a second, and the tunnel drops up to 1,100 of its packets a second, which TCP between the nodes must send again.
In calm a node still sends 20,000 TCP segments a second. Its memory peaked at 2.3 to 2.7 GB, and the seven statements took 50 s.
