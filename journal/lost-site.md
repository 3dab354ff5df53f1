# Storms while a site is lost

**Today** homes are paced for the nodes that are left, and are told which gateways to avoid. Nodes allow for a storm's delay before they take each other for dead.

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
| Half of a home's other gateways were dead, and it did not know | A lost packet cost two or three waits | Replies have the option `avoid` |
| Only a renewal sent a home back to its own gateway, and dips came sooner than renewals | The storm 33 s after the site's return was as slow as without it | So does the answer to an acknowledgement |
| Probes waited in the link behind the homes' packets, so leaders were replaced and batches sent again. A node that had been late was also not deferred to for 10 s, so each resend was served twice | 202 elections, where 30 would do | [Slack](#slack) |
| An acknowledgement's resend time went by the gateway's own queue, but the queue was in the link | Homes were told 2 s, and answered after 3 to 4 | It is no sooner than the storm's end, by calm's estimate or by the pace so far |
| A node that starts among dips has no calm in which to measure its link, and took it to be fast | In one seed such a node made a plain storm 13.5 s, and the loss 45 | It borrows its median peer's rate |

## Slack

A node's *slack* is the time that its link still needs for the homes' packets that have come, at four packets for each. It is zero in calm. It is never over 4 s, nor over five round trips to the quicker half of its peers.
It is added to every wait for a peer: probes, pings, vouchers, and the pacing of large messages. So a leader that falls silent in a storm is replaced later. On separate machines that took up to 2 s, against 0.5 in calm.

**Two mistakes.** At first only reports earned slack, and homes that joined together still set off 20 elections. One of those led to [N270](bugs/N270-pledges-in-a-ring.md).
And at first the round trips did not bound it. A site that lost power then kept its leaders for over 4 s, and the model's storm took 14.8 s. With the bound it takes 9.9.

## What each gains

p99 in seconds, in the model. Each line is one run, and runs of one build differ by about 1 s while the site is down. The site is lost in the first of these storms, and is back 11 s before the fourth.

| | at the loss | down | down | just back | back |
|---|---|---|---|---|---|
| ca37c7ab | 10.6 | 63.0 | 52.8 | 33.9 | 13.9 |
| gateways by zone, adopted homes counted, `avoid`, and homes sent back | 10.6 | 76.5 | 60.5 | 41.5 | 19.5 |
| and only the second wait is halved | 11.5 | 49.2 | 33.1 | 14.2 | 6.7 |
| and none is, with a cap of 7 s | 9.4 | 13.4 | 25.4 | 9.4 | 7.5 |
| and slack, at two packets a home | 10.3 | 12.8 | 11.8 | 10.3 | 6.3 |
| at four packets | 9.0 | 12.2 | 11.7 | 9.1 | 6.7 |
| that, but with the old cap of 4 s | 9.5 | 14.3 | 14.9 | 10.9 | 6.2 |
| a cap of 6 s, acknowledgements wait for the storm's end, and rates are borrowed: three runs | 9.6, 10.3, 9.7 | 11.2, 10.3, 9.1 | 11.1, 9.9, 12.0 | 9.7, 9.8, 9.9 | 6.2, 6.5, 6.3 |
| **and homes are divided anew, and first resends go to another site**: three runs | 9.3, 9.6, 9.5 | 9.7, 10.1, 9.6 | 10.0, 11.3, 10.1 | 9.8, 8.7, 9.1 | 6.4, 6.3, 6.2 |

The last line came from real machines, where one survivor had half as many homes as the others: the largest regions' shards all had the same five gateways. There it took the three storms from 10.8, 9.4 and 10.9 s to 10.3, 8.9 and 8.8.
`avoid` names the gateway that shares a site with the home's own, even while both are up. Otherwise a quarter of a lost site's homes would need a third send.

**A wrong guess.** We expected the second line to be the cure. It made things worse: a resend to a dead gateway costs the cluster nothing, and `avoid` aimed them all at the living.

| tried, and not kept | at the loss | down | before the loss |
|---|---|---|---|
| every resend time a third longer | 11.4 | 10.5, 9.6 | 6.0 |
| an acknowledgement always waits as long as a report | 12.1 | 12.6, 11.5 | 6.7 |
| the second resend goes home, after half a wait | 10.4 | 10.1, 11.2 | 6.1 |

The homes' own packets take the four links 6 s. What passes between nodes and the last lost packets make up the rest.

## Other faults, and what remains

In the model, a lost site of two nodes gives 8.1 s. If every link loses 40% of its rate just before a dip, so that all the timers are too short, storms take 12 to 13 s and do not collapse. They stay that long while dips leave no calm in which to measure.

- A home that needs a third send makes it after twice the resend time. That is 7 to 8 s in `busy`, and up to 12 s while a site is down. Under 1% do, but the slowest home takes 25 to 30 s.
- One slow survivor sets the p99. A run in which one lost half of its processor took 14 s. Homes move only between storms, and a node gives up leading only if it is four times later than the others.
- The longer cap let a lease of 24 s lapse, after a restart had held up a small storm. A grant's resend time is now at most a twelfth of its lease, unless a plain storm needs more.
