# When the links carry less than the nodes expect

**Today** a gateway times its link while it is full, and paces homes by that. Homes scatter their first resend, back off sooner, and keep a request through a long storm. A node tells its peers when its link is full.
That halves the model's worst collapses. On separate machines `busy` had none, and gains nothing.

**Problem.** [On 500 machines](thousand-machines.md) each storm took 13 to 14 s, where 3.5 would do. [`large`](six-million.md#a-lost-site) took 43 s with a site lost. That run and [`busy`](busy-on-machines.md) had 32 to 45 elections that nobody needed.

## A model that has the fault

A simulated link can put a *surcharge* on homes' packets, which the nodes' trains do not pay. These cases have from a fortieth to a four-hundredth of a node's homes and rate. The first three are in `virtual/congestion_test.go`.
Each figure is one run's p99, in seconds of virtual time. Seeds differ by a tenth, and in a collapse by a third.

| case | the links need | before | 476e03dd |
|---|---|---|---|
| *thousand:* a surcharge of 150%, the first storm | 4 | 10.8, 11.1, 11.8 | 8.5, 9.1, 9.4 |
| its second | 4 | 10.5, 10.5, 11.3 | 5.4, 6.2, 6.4 |
| *large:* a site lost at the peak, and 40% | 24 | 81, 85, 95 | 38, 49 |
| *half:* `busy` loses a site, and a survivor half its rate | 15 | 37, 41, 41 | 23, 25, 25, 27 |
| `busy` loses a site, with 30% | 9 | 15.4, 16.2 | 14.7, 15.0 |
| with none: the worst storm | 7 | 10.0, 10.1 | 10.7 |
| `TestALongStormIsNotSentTwice`, with a site lost | | 19.7 | 21.6 |
| `storm-field`: six storms | | 3.06 to 3.30 | 2.95 to 3.27 |
| `storm-kill` | | 0.28 | 0.28 |

**Why it collapses.** A report needs three round trips between nodes: to its leader, for a voucher, and to the followers. Each passes through four queues, and it may first wait for the batch before.
So a queue of 0.4 s delays a reply by 5 s or more. In *thousand* all homes resent together, every 0.9 s, and each wave renewed that queue.

## What each change gains

| change | case | without | with |
|---|---|---|---|
| `storm.Throughput` counts homes' packets while peers take over 300 ms to answer. It is believed for ten minutes | *thousand,* second storm | 10.5 | 5.5 |
| Waits double from the fourth resend | *thousand,* first | 10.5 | 10.2 |
| The first resend is drawn from a span of up to 1 s | the same | 10.2 | 8.8 to 10.0 |
| A copy is not answered while its reply may still be in the link | the same, the mean of five | 9.5 | 9.1 |
| Under a spread they double sooner, and up to 15 s | *large,* four seeds | 41, 47, 58, 72 | 41, 38, 44, 49 |
| Homes that are done renew after the storm. Renewals took half of the links | *large* | 56 | 41 |
| A request lives for eight resend times, not four. A new one wastes the reply on its way | *half* | 31, 42, 49 | 27, 24, 25 |

The runs of each row had other changes in common, and those in the first and sixth differ by more than the one.

## The elections

In *half*, one node's link was full while the others' were clear. [Slack](lost-site.md#slack) went only by a node's own link, so they gave it none, and counted it as down.

1. With a site lost, half of the groups need that node for a majority. Their leaders gave up after 2 s.
2. A vote counts only if it comes within 1 s, so nobody could be elected. Seven groups had no leader for 16 s, and their homes' resends kept the link full.
3. Some peers happened to hear the slow node and others did not. One of those then made way for a better connected leader, as 11 had on the machines.

Now the answer to a ping carries its sender's slack, which counts for 2 s. An answer proves both directions, so a node that hears nobody earns none. Leaders add it to their patience, and surveys to their timeout. Nobody makes way, or transfers a group, while a link is full.
*Half* had 13 elections after its first 4 s, and has none in four orders.

At first the slack counted for 1 s, but a wave of resends can silence a node for longer. And it was reckoned at the measured rate, which gave the slow node too little at the storm's start. It allows for half of that rate.

## A slow train

One course of the lost-site test took 23 s. A node's first three trains had met joining homes, and gave 560 packets a second for a link of 1,750. So it named a spread of 12 s.
Until a node has eight measurements, they can now only raise the rate that it borrows from its peers.

## What lost

The variant `back-off` has a switch for all but the last two.

| option | |
|---|---|
| Doubling from the second resend | *Thousand* 8.0 s, but `storm-field` 3.9, and `busy` with 30% 19 to 21 |
| Half as long again from the third | `storm-field` 3.3 to 3.5 s |
| The second resend always goes to the home gateway | *Large* 31 s and *half* 22, but `busy` with a lost site 11.7 and 13.2, against 10.1 and 11.4. Kept for spread storms and acknowledgements |
| An acknowledgement waits for all that is left of the storm | No gain that we could tell from noise |
| Doubled waits are drawn from their upper half | *Thousand* 9.6 s against 9.5, the means of five |
| A receipt that tells a home to wait | Not built. It costs as much as the resend that it spares |
| Replies paced by the delay between nodes | Not built. The model's link is busy either way, but real TCP might lose less |

**Wrong guess.** We expected early back-off to be the cure. But 4% of homes lose a packet in any storm, and they set the p99. To a home, a full link looks just like a burst of loss.

## The question for separate machines

The model has no TCP, no tunnel and no processor. **On one set of machines, is `busy` as quick as at 2b98474d, and how near is it to its ideal? With a site lost, is it within 10 s, and are the needless elections gone?**
That takes seven nodes and 16 hosts of 4 cores, and an observer of 8.

These are all the runs, in order, but one of 2b98474d that we stopped as it began. Hosts were held to 150,000 packets a second, and ran at most 0.3 s late. Every promise was kept in each, and no lease lapsed.

| commit | run | p99 wait of the seven storms, s | slowest home |
|---|---|---|---|
| 42d3d825, before a rebase | a site lost | 6.4, 5.9, **11.5, 10.6, 11.9**, 9.8, 9.3 | 26 |
| 2b98474d | a site lost | 6.2, 5.8, **11.6**, 8.5, 9.5, 8.6, 6.5 | 29 |
| a draft: a spread only past 9 s, not 6 | a site lost | 5.8, 5.7, 9.5, **10.2, 10.9, 10.4**, 6.5 | 27 |
| 00512ffa, before a rebase: and by four packets a home, not five | a site lost | 5.6, 5.4, 9.8, 9.2, 9.7, 9.8, 6.5 | 26 |
| 2b98474d | `busy` | 5.7, 5.9, 6.0, 5.9, 6.1, 6.1, 6.3 | 16 |
| 476e03dd | `busy` | 6.1, 5.6, 5.9, 5.6, 6.6, 6.0, 6.4 | 23 |
| 476e03dd | the ideal, resending after 3 s | 5.0, 5.0, 5.0, 5.5, 5.4, 5.7, 5.3 | 23 |
| 476e03dd | a site lost | 5.7, 5.7, **10.4**, 9.5, **12.7**, 9.8, 7.2 | **32** |
| 2b98474d | a site lost | 6.0, 5.7, 9.0, 9.3, **10.4, 10.6**, 6.9 | 29 |
| 476e03dd | a site lost | 5.6, 5.9, **10.4**, 9.6, **10.2, 10.3**, 7.0 | **36** |

- **`busy` takes 1.16 times its ideal,** and as long as at 2b98474d.
- **A lost site still misses.** Its four storms average 10.4 s, against 9.7 at 2b98474d. In the one of 12.7 s a survivor lost 12% of its processor. The busiest carried 170,000 of the homes' packets a second, at which a storm needs 9 s.
- **The spread had been a regression.** No storm ends before its spread does, and a lost packet comes on top. The model had shown no cost, and still gives the spread the better median.
- **The slowest home is slower,** and misses 30 s. That is probably the price of the back-off.
- While the site was down there were only the 47 elections that its groups needed, in every run. But so it was for 2b98474d, so these runs do not prove the cure.

## The slowest home

Any spread, however slight, lifts the cap on a home's wait from 7 s to 15. A home that was told 6 s then sends at 0, 6, 12 and 24 s, where it would have sent the fourth at 18. With a site lost, `busy` is just long enough to be spread.
The variant `gradual-cap` lets a wait pass 7 s by only two thirds of the spread.

We played three storms of `busy` with a site lost in virtual time, with 5,012 homes, links of 925 packets a second and a surcharge of 20%.

| order | slowest home, s | with the variant | worst p99, s | with the variant |
|---|---|---|---|---|
| 1 | 27.6 | 22.6 | 13.4 | 13.4 |
| 2 | 28.1 | 22.0 | 14.1 | 14.3 |
| 3 | 18.9 | 18.9 | 13.3 | 13.3 |
| 4 | 27.5 | 21.9 | 12.8 | 12.8 |

So the cap costs the slowest home 5 to 6 s, which is about what it lost on machines. The variant changes *thousand*, *large* and *half* by 0.3 s at most.
It is not adopted yet: no fault schedule has been played with it, and it has not run on machines.

## What remains

- The first storm after ten quiet minutes is paced by the trains alone.
- A group that loses its leader stays without one while a voter that it needs is over 1 s away. In one run of *half*, before the last change to slack, that lasted 26 s.
- `large` and `thousand` were not played again on machines.
- On one machine, a later commit took 3.7 to 4.4 s for a quarter of `busy`, against 3.1 to 3.2 before, though its hosts had fewer cores. One `storm-kill` of three took 2.1 s, not 0.9.
  The second is [traced](killed-gateway.md). These changes may be the cause of the first: a first resend can be 0.7 s later, and peers that are late for want of a processor look like a full link.
