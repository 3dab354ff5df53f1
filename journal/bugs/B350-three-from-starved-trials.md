# B350: three wrong answers that the promise check found on slow machines and links

Fixed, in [the first storm](#the-first-storm) too. [The trials](../promise-check/starved-trials.md) has how each was traced.

| what was wrong | cause | fix | test |
|---|---|---|---|
| A page of `strays` could skip a report | Its key was device, log entry and number, which a liar's reports can share | The key ends with the report's fingerprint | `TestPagesOfStraysListReportsThatShareANumberAndAnEntry` |
| A battery was paid against its old baseline | The device took it to need 25 ms more than its least lag. With uneven readings it need not | It may have resumed at any time after its least lag | `TestABatteryThatIsReadUnevenlyHasItsNewBaseline` |
| `cluster` showed a node with a full link as unreachable | It waited 0.8 s for each node, though the mesh still heard it | It waits until the mesh gives up on the node, or for 2 s | the promise check's `links` |

For the key, a report's place among its entry's was the other option. A long period is read a stretch at a time, so two reports could each come first in their own stretch.

For `cluster` we first waited a second, plus the mesh's allowance for a full link. Three seeds of `links` went from 29, 47 and 52 breaches to 25, 7 and 12. The allowance is still nothing as a storm begins.

When it waited for up to 5 s, the same seeds had 40, 0 and 2, so more was wrong. In the first, the mesh itself gave up after 1.2 s of silence. The node still took its link to carry 60,000 packets a second, a minute after it had slowed to 1,000, so it asked for no allowance.
The other slowed node had measured 786.

A second reader saw that 5 s outlasts the 3 s that a client waits. One node that was heard but never answered would have failed `prearm status` at all the others. So the limit is 2 s, though some answers over the full link took 2.5.

## The rest of the third

A tester of promises saw line 141 break in every run of `links`. `virtual.TestANodeWhoseLinkHasSlowedIsNotShownAsUnreachable` plays that trial at five rates, and at least three failed. There were three causes.

| cause | fix |
|---|---|
| A rate needed a packet for each home, counted while the link was full. Much of a short storm passes before that is seen, so the first storm taught the node nothing | Half as many are enough, once the link has cleared |
| A thousand reports fill the link at once, so the request for slack waits behind them for longer than the peers do | A node that remembers a rate asks all the time for as much slack as those reports will take |
| The link holds 2 s each way, and `cluster` waits for 2 s | A node that is still heard, and has asked for slack, is shown as reachable, with its seats unknown. `prearm status` calls it `congested` |

**What failed.** We first took the rate from half of the packets at any time. In a long storm homes were then slowed too early, and `TestHomesArePacedByWhatTheLinksCarry` took 10.1 s against its limit of 10.

For ten minutes after a storm has filled a node's link, that node's silence is noticed up to 2 s later, and it waits up to 4 s longer for a silent peer. A killed process is noticed at once, as before.

The other costs: a response just after a hand-back may wait for one more reading, within the same limit as before. And `cluster` can take 2 s to answer.

- **Attacked.** The trial `links` held on real processes, with seed 115001. By reading, the console shows a congested node as sound, and `cluster drain` no longer asks one for its own seats.

## It failed again

At 631aee1e the test failed at 1,100 packets a second, under order 2. We did not trace that run. Since [a slow node is passed over](../slow-nodes.md), the node gives up its homes in the first storm, and its link is not full in the second.
All five rates then passed under orders 1 and 2. The test did not judge the *first* storm after a link slows.

## The first storm

The test now judges it, and all five rates failed. A storm fills such a link within a fraction of a second, so its node is silent for up to 4 s before it can ask for anything. There were two causes.

| cause | fix |
|---|---|
| After 2 s of silence both ends hung up. No handshake gets through a queue of 2 s each way, so the node was then truly cut off, for 3 s more in one run | A silent connection is kept until another works, or for 10 s |
| Only a node that had asked for slack was `congested` | In a dip or a storm, so is any that is connected and has been heard within 5 s |

Nothing can tell a full link from a loss of power until the queue would have passed. So in a storm a machine without power is `congested` for 5 s. Its seats are unknown meanwhile, and count as lost. A killed process is noticed at once, and outside a storm silence is noticed after a second, as before.
