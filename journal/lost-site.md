# Storms while a site is lost

**Today** homes are paced for the nodes that are left, and are told which gateways are down. Nodes allow for a storm's delay before they take each other for dead.

**Problem.** [On separate machines](busy-on-machines.md), `busy` took 23 s when three of its seven nodes were killed at a peak. The four storms after that took 12 to 13 s, although the site was back for the last two.
Homes were then made to resend sooner. The next run took 34, 48, 33, 22 and 12 s, and we blamed starved machines.

## A model that has the fault

`TestStormsStayShortWhileASiteIsLost` plays the same dips and the same kill in virtual time. It has a hundredth of the homes, and links that carry a hundredth of those machines' 185,000 packets a second. A run takes a minute of one core.
On the code as it stood it gave 7.8 s before the loss, and then 11, **63, 53, 34** and 14 s. So the sooner resends did cause a collapse, with no machine starved.

## Seven causes

| what went wrong | how we knew | cure |
|---|---|---|
| Some shards had three of their five gateways at the lost site | In the 23 s storm, 31 regions took 38 to 41 s, and most others 9 to 23 | A zone has no more of a shard's gateways than of its seats |
| Replies named a resend time for seven nodes, and homes then halved it | 10 to 14 packets from each home | A node counts the homes that it has adopted. The cap is 6 s, not 4. No wait is halved |
| Half of a home's other gateways were dead, and it did not know | A lost packet cost two or three waits | Replies have the option `down` |
| Only a renewal sent a home back to its own gateway, and dips came sooner than renewals | The storm 33 s after the site's return was as slow as without it | So does the answer to an acknowledgement |
| Probes waited in the link behind the homes' packets, so leaders were replaced and batches sent again. A node that had been late was also not deferred to for 10 s, so each resend was served twice | 202 elections, where 60 would do | [Slack](#slack) |
| An acknowledgement's resend time went by the gateway's own queue, but the queue was in the link | Homes were told 2 s, and answered after 3 to 4 | It is no sooner than the storm's end, by calm's estimate or by the pace so far |
| A node that starts among dips has no calm in which to measure its link, and took it to be fast | In one seed such a node made a plain storm 13.5 s, and the loss 45 | It borrows its median peer's rate |

## Slack

A node's *slack* is the time that its link needs for the homes that have reported so far, at four packets each, up to 4 s. It is zero in calm. It is added to every wait for a peer: probes, pings, vouchers, and the pacing of large messages.

**What it costs.** A leader that falls *silent* in a storm is replaced that much later: about 3 s in `busy` on those machines, and 0.2 s for 240,000 homes on a fast network. One that is killed closes its connections, and is replaced at once, as before.

## What each gains

p99 in seconds, in the model. Each line is one run, and runs of one build differ by about 1 s while the site is down. The site is lost in the first of these storms, and is back 11 s before the fourth.

| | at the loss | down | down | just back | back |
|---|---|---|---|---|---|
| ca37c7ab | 10.6 | 63.0 | 52.8 | 33.9 | 13.9 |
| gateways by zone, adopted homes counted, `down`, and homes sent back | 10.6 | 76.5 | 60.5 | 41.5 | 19.5 |
| and only the second wait is halved | 11.5 | 49.2 | 33.1 | 14.2 | 6.7 |
| and none is, with a cap of 7 s | 9.4 | 13.4 | 25.4 | 9.4 | 7.5 |
| and slack, at two packets a home | 10.3 | 12.8 | 11.8 | 10.3 | 6.3 |
| at four packets | 9.0 | 12.2 | 11.7 | 9.1 | 6.7 |
| that, but with the old cap of 4 s | 9.5 | 14.3 | 14.9 | 10.9 | 6.2 |
| **a cap of 6 s, acknowledgements wait for the storm's end, and rates are borrowed**: three runs | 9.6, 10.3, 9.7 | 11.2, 10.3, 9.1 | 11.1, 9.9, 12.0 | 9.7, 9.8, 9.9 | 6.2, 6.5, 6.3 |

**A wrong guess.** We expected the second line to be the cure. It made things worse: a resend to a dead gateway costs the cluster nothing, and `down` aimed them all at the living.

| tried, and not kept | at the loss | down | before the loss |
|---|---|---|---|
| every resend time a third longer | 11.4 | 10.5, 9.6 | 6.0 |
| an acknowledgement always waits as long as a report | 12.1 | 12.6, 11.5 | 6.7 |
| the second resend goes home, after half a wait | 10.4 | 10.1, 11.2 | 6.1 |

The homes' own packets take the four links 6 s. What passes between nodes and the last lost packets make up the rest.
