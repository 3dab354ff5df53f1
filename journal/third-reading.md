# A reading of the last changes to tests and checkers

The reader wrote none of these changes. [An earlier reading](second-reading.md) has the ones before. Each was asked: is it as strict, and can the product's change be broken?

## What was found

**The fleet broke promise 5 when a product moved between regions, and the checker allowed it** (8d47b922). During a change the fleet could have each region's greatest share of a product.
The earlier reading saw that, and let it stand because the rollout needed it. But the promise holds each product to its own curve in the fleet too, and the promise check's second checker always has.
With the allowance taken out, two regions that swap static and droop break it in a calm, in a cut and after a dip. So do two of the 20 product schedules. Of two new doctored histories, 105% passes and 106% fails. [It was mended](swapping-products.md) at 795c8b04.

**Stopping a prequalification test while its region is cut off broke promise 5** (0878c43a). The stop took every home to have heard of it within one check-in. Homes that were cut off went on responding, and their share was lent.
They gave 61 kW while 106 kW was armed elsewhere, on a contract of 120 kW. After the cut they became suspects. The commit's own test had no cut. It was mended at b8edf9dd.

**The mesh paces each message, and not each link** (8c2edde4). No byte is wrong, but several large calls at once still fill a slow link. These are in virtual time, with calls of 1 MB to four peers at 800 kB/s:

| calls to each peer | longest small call | small calls that failed, of 30 | large calls that failed |
|---|---|---|---|
| 1 | 0.39 s | 0 | 0 |
| 2 | 0.72 s, so the node counts as down | 0 | 0 |
| 4 | 1.3 s | 5 | 0 |
| 8 | | 30 | all 32 |

On a fast link every large call starts slowly again: 257 KiB take three round trips, and 2 MiB six. With a round trip of 210 ms the window never opens, and 2 MiB take 6.7 s, against 1.1 s at 190 ms.
Since 815497a4 a connection has one window, which it keeps. The last case is as it was.

## The rest

| commit | change | verdict |
|---|---|---|
| 3131cd37, b9d2f62e | deliverable power must last for its product's endurance | Sound. A limit: where a scenario sells two products with one curve, the plan's word chooses between them, whatever its region sells. No fault schedule draws such a pair |
| b1b12957 | in `site`, a wiped node may wait for the lost zone | It stands. 7561ec7a let *any* third restart wait, so nothing that was promised is lost. The wipe is still played, and line 53 judges it. The trial has a second rollback in its place |
| 6e92975b | the second checker counts a released step at its setpoint | Sound. That is what the home truly gives, and another rule forbids it to rise |
| 6e92975b, 963981c1, b3ebfb2c | [the check's other replaced rules](promise-check/growth-and-products.md#where-the-check-itself-was-wrong) | Sound. Line 14 is looser only for a region that stands down, and 122 is then stricter for newer homes. Lapses in `site` are excused only after a third node is struck. That trial's ten forgeries are all caught |
| da0a1cbd | C260's test plays up to 16 seeds | Stricter: once the mark is off, all 16 must pass |
| 7ddbf980 | 97% less one rating, where it was 90% | Stricter, and the design's own allowance. The 90% that is left must go with C260's mark |
| ca37c7ab | a seed of the test of full pay is marked as failing | Seed and assertions are kept. But full pay in 20 runs of 20 is then not shown |
| df042cfa | `scripts/upgrade` enrols 100,001 devices, most with the release's program | Stricter. It still splits the region, and adds a refusal |
| 3191bd04 | the checker sees a command of no length | Sound. It only permits a caveat, and never a figure |
| 72e08a59 | the sessions test's sign-ins come 15 s apart | As strict for the bounds that it tests, and the new limit has its own test. Only an administrator's revocation resets a person's count |
| 729efe9b | a leader waits for a large call before it sends entries again | Not broken. A new test loses such a call for good: the others commit meanwhile, and the follower gets the entries once the call times out |
| 4d1d4d1f | the planner leaves room for batteries that have yet to turn | No promise broke in 22 plays; see below |

**A wrong guess about 4d1d4d1f.** One stuck static home keeps its rule in force, so we expected the droop line to sag. One seed seemed to show it: a dip to half depth got 88% of the reported line, and 93% without the change.
These are means of six seeds, for 500 homes and 200 kW, a minute after the turn:

| | sound homes | 2% stuck | 1% liars |
|---|---|---|---|
| with the change | 88% | 86% | 85% |
| without it | 91% | 88% | 86% |
| droop all along, with the change | 89% | | |

The seeds range from 79% to 98% for sound homes, so the difference is within their spread. So small a fleet follows the line only roughly, as [the manual says](../docs/reserve.md#limits), and it errs on the low side.

## Changes after ca37c7ab

Every hunk that removes a line from a test or a scenario was read, and every change to the checker.

| commit | change | verdict |
|---|---|---|
| ab31043e | growth schedules last until their moves can have ended | The reason is sound, but 97% was judged only at the end, which **now came minutes later**. 0ab3587b demands it at the old time too, and 23 seeds pass |
| 1e500aa7 | the test of a long timed response was **deleted**, since two of its six seeds failed | It is back, as [C290](bugs/C290-loads-hold-a-long-product-at-first.md)'s, and runs only in the audit. The form that passes has its dip a minute later |
| 79dd3f39 | a test of resends **lost its limit** of nine seconds | It is back |
| 0ab7a123, b866dcc8 | an event's length under a timed product | Sound. It is in doubt only while the operator's call is open. The second checker has the same rule, written apart, with forgeries on both sides |
| 5897458b | the lease of a change of product begins up to 1 s later | Looser by at most the call's own length. It has two doctored histories |
| ce6ef4fc | no liar is blamed for a loan that responses hold | Sound: with no liars the region is as short. The promise check then names that shortfall under line 15, and does not excuse it |
| 66e24ae4 | a way back may be stated as low as its mean command | Sound. It had no doctored history; 96ec5a03 adds one |
| e36e0ebf, 41abbb12, 40d3d1a4 | two tests and a scenario follow the quicker pledge | Stricter. Each still plays the case in which a restart waits |
| ffa2111c | two tests are set up differently | The assertions stand. One share shrinks by 500 W more, so that no early growth is allowed |
| 11ba8c72 | the settler's tests hold an eighth to a quarter as many bytes | As strict: the bytes are now those of encoded reports |

`TestRebootSchedules/5200032` still fails ([B271](bugs/B271-scored-outside-its-own-date.md)), and has no marked test.

These could lose a report or give a wrong figure, and were read with nothing found: stubs in a file (12adfdf1), bundles (11ba8c72), kept earnings (db0d97b0), rows that are written ahead (639e1eee),
shared receipts (96c5fa88), the earlier quiet start (e32a87c7), pledges in a ring (fd93665f), and ratings at an event (b5464684). The promise check then played all but the last two. Its shards may be too small to put their stubs in a file.
