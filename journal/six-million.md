# Six million homes, on 15 nodes

**Today** they re-arm in 19 s, and with a site lost in 31: see [the latest run](benchmark-runs.md#every-row-at-one-commit). Both miss their targets. The nodes' links are the limit, and not their cores. This page has the runs before the pacing [changed](congestion.md).

## The question

**Does `large` re-arm six million homes on 15 nodes of 8 cores in 5 s, or 1.3 times the ideal on the same machines? And in 15 s with a site lost at the peak?**

One machine of 32 cores cannot say: the nodes alone take 120. A quarter of the homes, rehearsed on one that had other work, never all armed, and [broke promises by running late](bugs/B251-unplaced-on-starved-nodes.md).

`large-site-loss` is `large` and then a second dip, so one arming answers both. Time zero came 40 s after the fleet was armed. The machines are like [`busy`'s](busy-on-machines.md#the-answers), with 30 ms between sites.
We meant to ask once, and asked three times. Each line below is one run, with a fresh seed and another set of machines.

| commit | hosts | wait, s: p50, p99, slowest | with a site lost | packets from a home | hosts' lag | promises |
|---|---|---|---|---|---|---|
| 24a32279 | 96 of 4 cores | 19.0, **39.2**, 95 | 22.7, **57.8**; 492 not done in 65 s | 4.8; 6.1 | 0.45 s | all kept |
| 54ab2d77, before its last rebase: reports are spread | 96 of 4 | 14.2, **30.3**, 92 | 20.8, **50.1**; 26 not done | 3.7; 5.4 | 0.16 s | all kept |
| 50b16309 | 32 of 8 | 9.4, **18.3**, 37 | 22.8, **42.8**, 65 | 2.8; 5.3 | 0.78 s | `energy` broken, by [one record](#one-record-in-36-million) |

| the ideal, after each | resend | p50 | p99 | hosts' lag |
|---|---|---|---|---|
| a third of the homes, nodes and hosts | 6 s | 4.4 | 9.4 | 0.08 s |
| the same | 4 s | 5.3 | 9.4 | 0.08 s |
| all of them | 4 s | 5.3 | 12.7 | 1.35 s, which flatters the product |

No lease lapsed, and the fleet's reserve never fell under 101%. Enrolling and arming took 151 to 169 s, and settling 12 million records 25 to 36 s. A node took 0.8 to 0.9 cores in calm, and at most 5.3 GB.
In the first run two records were missing, and 120 reports were still unsaved at the end.

## Where the time went

These are the mean node's figures, from 20 to 32 s. The release is at 19.3.

| | first run | second | third |
|---|---|---|---|
| the node's own cores, of 8 | 1.6 | 1.6 | 2.0 |
| the machine's cores in the kernel | 2.5 | 2.8 | 2.6 |
| cores taken by other tenants: mean; most | 0.7; 2.6 | 0.7; 1.9 | 0.6; 1.7 |
| homes' packets a second: in; out | 91,000; 37,000 | 84,000; 40,000 | 84,000; 67,000 |
| the tunnel's own segments a second | 43,000 | 69,000 | 50,000 |
| elections in the storm | 43 | 64 | 0 |

A node has 400,000 homes, and owes each two replies. At the ideal's 150,000 a second that takes 5.3 s, and at 67,000 it takes 12.
In the third run a node sent 25 MB a second, of which the replies were about 7. Its profile was 26% applying entries, 24% replying, 14% reading and opening requests, and 6% collecting garbage.

**The first run went in waves.** The reports came at 130,000 a second for 3.5 s, and meanwhile a node answered fewer homes than in calm: commits were waiting in the link too. Then it answered up to 52,000 a second.
At 6 s, the longest resend time that a node names, most homes still had no reply, and filled the link again. At 12 s they made new requests, so the replies on their way were of no use.

## What cures the waves

Virtual time has no TCP, and loopback no such link. **Is that the cause, and which cures it: spreading the homes' starts, or another congestion control between nodes?**
Six nodes with 2.4 million homes have the same load on each. One arming, on 26 hosts, served for seven dips a minute apart, with settings changed by hand between them. Every promise was kept.

| dip | spread | resend | TCP | p50 | p99 | packets from a home |
|---|---|---|---|---|---|---|
| 5 | none | 6 s | BBR | 11.1 | 28.1 | 3.8 |
| 1 | 12 s | 6 s | BBR | 8.2 | 18.5 | 2.7 |
| 4 | **12 s** | **3.5 s** | **BBR** | 7.3 | **14.9** | 2.6 |
| 6 | none | 6 s | CUBIC | 16.2 | 38.6 | 4.9 |
| 2 | 12 s | 6 s | CUBIC | 11.9 | 33.1 | 3.5 |
| 3 | 9 s | 3.5 s | CUBIC | 12.1 | 32.1 | 4.5 |
| 7, with a site lost | 12 s | 6 s | BBR | 11.3 | 28.1 | 3.2 |

Dips 3 and 6 were still running when BBR came back, after 26 and 31 s.
Other tenants took 1.2 cores a node in dip 5, 0.7 in dip 1 and 0.3 in dip 4, which flatters both gains. So `TestALongStormIsNotSentTwice` plays a hundredth of that in virtual time:

| | p50 | p99 | packets | p99 with a site lost | packets |
|---|---|---|---|---|---|
| no spread | 13.0 | 16.3 | 3.5 | 27.2 | 4.8 |
| a spread | 7.8 | 13.3 | 2.4 | 19.4 | 2.9 |
| **and a resend sooner by a third of it** | 7.8 | 13.6 | 2.4 | 19.7 | 2.9 |

The sooner resend gains nothing there. We kept it for dip 4, which is thin evidence.

**The spread.** We had [turned it down](overload.md) before, since it must guess the rate, and slows every small storm. So a node names one only if it expects a storm of over 6 s.
A home never waits past the time at which it would have checked in anyway. So a spread cannot cost a lease, and gives a stolen gateway nothing. A storm that was spread is no measure of a node's speed, and is not taken for one.
The other option was a resend time of over 7 s. That is a limit in the protocol, on which a lost packet's cost and a thief's hold both rest, and we did not try it.

**BBR.** These machines use it by default, and we had guessed that it was to blame, since it yields to a full queue. It is the other way round. The node's replies overflow the tunnel's queue, and CUBIC slows the commits for each loss.
Most Linux systems use CUBIC, so nodes now ask for BBR.

**Drops.** A gateway [resends what a tunnel drops](packet-rate.md), but gave up after 10 s, which no storm had lasted. In dip 7 the drops more than doubled from then on. The limit is 30 s. That was not timed by itself.

## Asking again

**Does the cure hold on 15 nodes, which work the figures out for themselves?** Hardly: it gave 30 s.

**Is the rest the product's, or the price of 96 hosts?** We had [planned on 64](before-the-large-runs.md), and took more so that none would run late. But [on 500 machines](thousand-machines.md) a tunnel's cost went by its peers, and our ideal had had only 32.
With 32 hosts the wait was 18.3 s. So much of the first two runs' waits was our own choice, and a third of the fleet was no fair ideal for them. We have no run with 32 hosts and no spread.

One bug was mended between those two runs, so it may have a part in the gain. A write's age is counted in ticks of 100 ms, and one that merely met a tick passed for a slow disk.
A node that also missed some peers then stood aside in all its 44 groups. That happened 18 times in the second run, and never in the third.

## A lost site

The ten nodes that are left need 18 s for their replies, at the third run's rate. So 15 s is out of reach on these links.
They take 43, because the spread was named for 15 nodes. The lost site's homes all turn to the others within it, the links fill, and replies fall to 50,000 a second.
In the third run there were also three rounds of 15 elections, 15 to 30 s after the loss, which we did not trace.

## One record in 36 million

One battery was settled for 14.1 kJ, and had delivered 12.0. Its host ran on time. It had been handed back 1.5 s before the second dip, and drew 175 W more. A second later its home's demand fell by 1,063 W.
Those are just the readings of a ramp of 1 kW a second, on a meter that measures once a second. So it kept its old baseline, which was 256 W out, and its record gave the excess as assumed.
That is the cost that [H70](bugs/H70-battery-resumes-gradually.md) names. The event's 37 GJ were settled to within 1 kJ. By our own rule, that run's waits do not count.

## What to try next

- Fewer bytes between nodes. They are about 70% of what a node sends in a storm.
- Homes that back off when nothing answers. [The run on 500 machines](thousand-machines.md) needs that too.
- A link for the mesh alone, as real servers can have. These machines have one.
