# Reminders and turns

**Today** a gateway finds the lost packets of a storm, since a home cannot. It [repeats](../internal/core/reminder/reminder.go) a reply that alone of its fellows has not been acknowledged.
A home leaves a gateway that lets a long wait pass. Reports are spread over the time that they need on the link, and an overfull link gives acknowledgements [turns](../internal/core/storm/turn.go).
The waits [now follow what storms take](closed-loop.md).

## The problem

A storm was paced by what nodes had measured in calm. [On real machines](where-the-time-goes.md) every one of the slowest 1% had waited for a resend timer, and 21% of homes resent where 2% had lost a packet.
With one node of seven dead, the links need 5.2 s for the homes' packets, and the p99 was 9.4 s in virtual time and over 10 on real processes.

We set out to keep the link's queue short, so that every timer could be a second. **That was a wrong guess.** A trace of that storm showed three things.

- The link also carries what nodes say of each report, about a packet a home. So it is busy for some 7 s, and the median home is done at 6.3. Only 2 s were there to be won.
- A home sent only 2.45 packets. The queue cost nothing: it kept the link busy. All of the excess was the 4% that lose a packet.
- A commit passes through a link's queue about twelve times. So a queue of 0.1 s, which no controller can avoid while it keeps the link busy, already makes an acknowledgement take over a second.

So the queue stays, timers stay long, and losses are found in another way.

## The cases

These are in virtual time, with a fourteenth to a four-hundredth of a real node's homes and rate. `variants/window.patch` has the test that plays them.

| case | |
|---|---|
| *dead* | `busy-dead-node`: 7,000 homes, and six links of 980 packets a second |
| *kill* | the same, but the node dies at the second storm's peak |
| *site* | three of seven nodes die at the first peak; links of 1,300 |
| *large* | 9,000 homes on six links of 750, which is a spread storm. Two nodes die at the second peak |
| *collapse*, *half*, *thousand* | the three cases of [full links](congestion.md), of which the first is called *large* there |



## The result

**Real processes.** This is `busy-dead-node` at half of its homes and rate, in 24 regions, through two storms. The old and the new build ran side by side on the same seven cores, with the same seed. Every run kept every promise.
Each cell has the p99 wait and, in brackets, that of "saved", in seconds.

| | before: first storm; second | after | packets sent: before; after |
|---|---|---|---|
| dead, seed 1 | 10.3 (8.5); 10.4 (7.9) | 9.2 (7.5); 8.3 (7.2) | 2.87, 2.72; 2.65, 2.45 |
| dead, seed 2 | 10.1 (8.1); 8.8 (7.2) | 9.8 (7.5); 8.5 (7.4) | 2.81, 2.51; 2.72, 2.45 |
| dead, seed 3 | 10.2 (8.4); 10.9 (9.9) | 8.7 (7.6); 8.1 (6.9) | 2.80, 2.58; 2.60, 2.42 |
| slow, at 30%, seed 1 | 10.4 (8.3); 9.7 (7.8) | 9.5 (8.1); 8.3 (6.9) | 2.77, 2.73; 2.65, 2.46 |

That misses the target of 7.5 s. `storm-field` and `storm-kill` were not timed. Their storms are too short for a spread or for turns, so we expect no gain there.

**Virtual time,** with the seeds 4 to 6, which nothing was tuned on. Both builds have peers judge a slow node.

| | before | after | "saved": before; after | packets sent: before; after |
|---|---|---|---|---|
| *dead* | 9.0 to 9.8, and once 11.7 | 8.3 to 9.2 | 7.6 to 11.2; 6.8 to 8.5 | 2.4 to 2.7; 2.4 to 2.6 |
| *kill*, at the loss | 9.3 to 9.6 | 8.6 to 9.3 | 7.4 to 7.5; **7.7 to 8.6** | 2.6 to 2.7; 2.5 to 2.7 |
| *site*, at the loss | 9.7, 9.8, 12.0 | 9.0 to 9.2 | 8.3 to 10.9; 7.9 to 8.0 | 3.1 to 3.3; 3.0 to 3.1 |
| *site*, after it | 10.1 to 11.7 | 8.7 to 9.0 | 8.1 to 9.3; 7.2 to 8.0 | 2.6 to 2.7; 2.4 to 2.5 |
| *large* | 14.5 to 15.0 | 14.1 to 14.5 | 13.1 to 13.5; 13.3 to 13.6 | 2.4 to 2.5; 2.4 |
| *large*, at the loss | 21.8 to 23.1 | 20.2 to 21.3 | 19.4 to 20.9; 19.0 to 19.9 | 2.9 to 3.0; 2.8 to 2.9 |
| *half* | 18.4 to 22.8 | 17.5 to 18.6 | 16.4 to 19.3; 14.3 to 15.5 | 5.4 to 5.7; 4.0 to 4.8 |
| *thousand*, first storm | 8.6 to 9.6 | 8.5 to 9.5 | 6.7 to 7.9; 7.0 to 8.0 | 6.1 to 6.9; 6.3 to 6.7 |
| its second | 5.9 to 6.4 | 5.2 to 6.2 | 4.5 to 5.3; 4.2 to 4.8 | 2.9 to 3.2; 2.6 to 3.1 |
| *collapse*: the median of 21 runs, and of 16 | 45 | 30 | 34; 24 | 5.1; 3.0 |
| its worst three | 62, 75, and one that never ended | 34, **52, 74** | | |

Only *large* and *collapse* were played again after the last change, which touches only storms with a long spread.

## What each change gains

Each row adds to the one above, with the seeds 1 and 2. These are p99 waits in seconds, the least and the most over both seeds, and over both storms of *dead*. They were played before [peers judged a slow node](slow-nodes.md).

| | *dead* | *site*: at the loss; after it | *large*: plain; at the loss | *thousand*, second storm | *collapse* | *half* |
|---|---|---|---|---|---|---|
| before | 9.4 to 9.6, and once 12.4 | 9.3, 9.8; 9.3, 9.8 | 14.7, 14.9; 23.3 | 5.6, 6.2 | 37.8, 41.0 | 21.7, 26.5 |
| reminders, and no resend goes back to a silent gateway | 8.6 to 9.2 | 8.9, 9.1; 9.3, 9.5 | 13.8; 20.0, 20.1 | 5.3, 5.8 | **56, 63** | 23.7, 25.6 |
| an acknowledgement's timer goes by the packets that are left | 8.6 to 8.7 | 9.0, 9.3; 9.3, 9.8 | | 5.8, 6.0 | | |
| the reports' own spread | 8.3 to 8.6 | 8.8, 9.1; 8.5, 8.8 | 13.7, 14.2; 20.8, 21.5 | 4.9 | **51, 78** | **27.6, 30.6** |
| turns | | | 13.9, 15.2; 20.2, 20.3 | | 30.6, 35.8 | 27.0, 28.5 |

The model parts the first two. Reminders alone take *dead* from 9.3 to 8.8 s, or from 9.2 to 7.9 if the nodes measure their links a fifth too slow, as these do. Not going back alone takes *large* at the loss from 26.5 to 20.4 s.

**Reminders.** Of the four packets that can be lost, the gateway can miss two: its reply, and the acknowledgement. That leaves 2% of homes to their timers, and half of those lose the report, early enough to catch up. So the p99 leaves the timer's tail, but only just.
The first model reminded after a second plus half of a round trip between nodes. Whenever the queue rose that reminded everyone, and *dead* was slower with reminders than without. Waiting for three quarters of the same 0.1 s of replies needs no estimate of the queue, sees one wherever it is, and can never add more than a quarter.
Firmware that knows nothing of it takes a reminder in place of a lost reply, and so gains half.

**Leaving a gateway.** The second or third resend used to go back to the first gateway, which after a lost site wasted 6 s. Our wrong guess was that this was only waste. A send to a dead gateway costs the links nothing, so it was also back-off, and *collapse* needs it even with turns.
Without it the median of 33 runs was 33 s, but they went up to 101, and in that one two leases lapsed. So under a spread of over 3 s the second resend still goes back. That cost *large* nothing that we could see.

A slow node's replies can sit in its link for seconds, sealed before it knew that it was slow. Their homes then acknowledged to it, and waited 5 s more. That made 11.2 and 12.0 s in two runs of `TestASlowNodeCostsLittleMoreThanADeadOne/30`, against 8.9 with the node dead.
Now a home that has had to resend acknowledges elsewhere. It does not where waits are short, since every gateway is then late at once: in the model *thousand* went from 10.3 to 12.9 s.

**The reports' spread.** All at once, they hold the link for 1.4 s, and nothing is committed until 2.5 s. Spread over just that time they pass no later, and commits begin at once.
It hides a slow link from its peers for a moment. With a threshold of 0.5 s, a node that had 30% of its link in a storm of 3 s was named under two orders of eight, against five before. So the threshold is 0.8 s.

**Turns** hold an acknowledgement only while calls between nodes take over 200 ms, so the queue itself sets how many are held.

| tried | *collapse* |
|---|---|
| booked after the time that the link needs for the remaining reports | 48.4, 48.8. The reports came more slowly than that, and met the turns |
| and no sooner than they are really coming, with a resend after 4 s | 34.2. The last turns met a queue, and were sent twice |
| **and a resend after 6 s** | 30.6, 35.8 |
| from a round trip of 350 ms; of 500 | 39.4, 47.9; 48.8, 62.8 |
| later and wider turns as the round trip grows, in 11 runs | 27.4 to 33.5, and once 41.5 and 64.4. The 11 beside them, without it, took 27.0 to 33.6 |
| in any storm that is spread at all | *site* took 16.6 s once, and *large* 15.6 and 16.0 |
| in a storm that turns out long only once it has begun | *site* took 12.4 s once. A rate that is timed during elections is too low to book by |
| no turns, but acknowledgements may wait 10 s and not 6 | 51, 78, against 54, 59 |

A hold is at most a fifth of the lease. A home takes no more than half of it, nor more than its envelope's `silence`, so a thief gains nothing that `next` did not give.

## A window of replies

This was the design that we expected to win, and it is the variant `window`. The gateway holds the replies to reports, and lets only so many homes owe it an acknowledgement. Each that comes frees the next reply, as in TCP, and the round trip between nodes steers the number.
It needs nothing of firmware. It did keep that round trip at 100 to 300 ms, and the median was better. But a home whose reply is held cannot know that, and resends.

| one run each | *dead* | *site* | *large* | *collapse* | *thousand* |
|---|---|---|---|---|---|
| before | 9.4, 9.6 | 9.8, 9.3 | 14.9, 23.3 | 37.8 | 8.4, 6.2 |
| the window, and today's first wait | 12.4, 11.4 | | | | |
| a first wait of 85% of the forecast | | 9.6, 9.0 | 21.4, 29.5 | 46.3 | 8.2, 5.9 |
| of all of it | 9.4, 9.1 | | | | |
| and a spread of three quarters of it | 9.6, 9.5 | | | | |

So it leans on the forecast more than before: a first wait that is too short draws copies, and one that is too long is the p99.

## The model

`go run ./experiments/pacing today nudge=0.9,away` plays eleven worlds in a few seconds. It has the links, the three round trips of a commit, and the homes' timers, and gave 9.3 s for *dead*. It calls a reminder a nudge.
These are p99 waits from one to three seeds. *Hopeful* is *dead* with a forecast that is 30% too short.

| | *dead* | *hopeful* | *site* | *thousand* | *large* at the loss | *collapse* |
|---|---|---|---|---|---|---|
| before | 9.3 | 10.7 | 12.3 | 11.1 | 26.5 | 32.7 |
| the window, with a long first wait | 8.8 | 10.8 | 11.7 | 10.6 | 35.9 | 35.9 |
| the window, and a receipt for each report that will be late | 11.4 | 12.5 | 14.2 | 11.3 | 26.1 | 39.1 |
| the window, whose late replies leave with a turn | 9.2 | 10.8 | 14.3 | 12.0 | 26.1 | 48.1 |
| receipts alone | 9.6 | 10.5 | 13.1 | 10.0 | 26.0 | 35.8 |
| turns for every home | 9.3 | 9.1 | 12.5 | 11.0 | 25.8 | 39.9 |
| back-off from the first resend | 8.9 | 11.4 | 15.6 | 8.7 | 42.7 | 43.4 |
| reminders, leaving, and the reports' spread, with a longer first wait | 7.6 | 8.3 | 10.2 | 10.0 | 22.3 | 31.1 |

Turns for every home have the best "saved", 5.5 s against 7.4. But a slow node then books its homes for 16 s, and keeps them.

## What cannot be a closed loop

Every home sends before any has heard a word of this storm, and a lost report is known to nobody. So the spread and the first wait must be named beforehand, and the probes and the division of homes remain.
A receipt would tell a home that its report has come, but it is a fifth packet, and in the model it paid only in *thousand*. That storm's forecast is 2.5 times too short. Its first storm still takes 8 s, with six packets a home.

## What remains

- *Collapse* still takes over 50 s in about one run of eight. In two traces one survivor had 2,100 homes and another 890, and the division of homes changed within the storm. We suspect that sound nodes are passed over while every link is full, but have not shown it.
- In *half*, a lost site's homes try one gateway after another, and each commits and answers them. A gateway that is behind could leave those to the one that had the first resend, if a request said which that was.
- A gateway knows its regular homes, so it could remind those whose *report* has not come. The first wait would then matter only for a dead gateway.
- **[On separate machines](where-the-time-goes.md#with-reminders-and-peers-that-judge-a-slow-node) it gained nothing, and may have lost.** A home's packets did not fall.
