# Why some storms with a killed node take twice as long

**Today** a node lends its peers no rate that rests on fewer than three trains. That removes [the cause that we logged](#one-train-lent-to-all), but slow runs remain: [at 9e5abcd4](benchmark-runs.md#9e5abcd4-against-the-first-release) it took 1.80, 0.84 and 1.16 s.

**Problem.** `storm-kill` mostly takes 0.9 s, but of six runs at d8417e8a and 3217d090, three took 1.16, 2.08 and 2.31 s. Ten at 9d69552d took at most 1.20.

In the two slow runs that we looked into, the slowest 2% of homes resent their reports exactly once, and late. All regions waited alike, so it was not the elections.

We then played twelve runs of 3217d090 with no [scatter](congestion.md) in the first resend, and logged what the node that is killed told its homes before the dip.

| its measured rate, thousands of packets a second | the resend delay that it named, s | p99, s |
|---|---|---|
| 153 | 1.11 | 1.49 |
| 191 | 0.84 | 1.28 |
| 268 | 0.53 | 0.97 |
| 283 | 0.49 | 0.93 |
| over 300, in eight runs | 0.43 at most | 0.86 to 0.89 |

**So the wait is that delay and 0.4 s.** A new node's first measurements can be under half of its usual rate. They stood for the whole of the arming, since a node takes none while homes are joining. A home keeps its delay until it renews, and this scenario's dip comes sooner than that.

The scatter, which came with 42d3d825, adds up to 0.67 s to such a delay, and nothing to the usual 0.3 s. That would turn 1.49 s into 2.16, which fits the two worst runs. It is arithmetic: we did not log a run that had the scatter.

By that account it strikes only in the first half minute after a new fleet is armed. Until a node has eight measurements, it could name no longer a delay than the usual rate gives. We did not try that, and it would have homes on slow links resend too soon.

## One train, lent to all

We logged the trains and the named delays in six runs of 4b8c9d67, which has the scatter. A node has time for one short train at most, 3 s after it starts, while the fleet is being enrolled. The next comes about 19 s later, when the homes have joined.
A node needed three measurements to go by its own. But it lent its rate after the first, and its peers believed that.

| the lowest borrowed rate, thousands of packets a second | the longest delay named while homes joined, s | p99, s |
|---|---|---|
| not seen: the log's start was cut off | | 0.88 |
| 281 | 0.50 | 1.04 |
| 267 | 0.54 | 1.08 |
| 256 | 0.57 | 1.20 |
| 245 | 0.61 | 1.24 |
| 235 | 0.64 | 1.32 |

The wait grows twice as fast as the delay, as the scatter predicts. First trains gave 123 to 433 thousand, and the best of three gave 360 to 434.

| option | |
|---|---|
| **Lend a rate only from three trains** | Chosen. One rule serves for using and lending |
| Take a train's fastest eighth, to leave out a stall | Logged beside each train. Counting only packets that left and came back within it, it mostly read a quarter lower than the whole |
| Drop the scatter | Not tried again: the first table has 1.49 s without it |

| in turn | p99, s |
|---|---|
| 4b8c9d67 | 0.82, 0.86, 0.93 |
| with only this change | 0.88, 0.92, 0.87 |

**Those runs show no gain,** since the old build had no slow run in them. The logged six were on another machine, and the logging may have played a part. The case for the change is the logs and `TestOneSlowTrainIsNotLent`.

Slow links keep [their gains](congestion.md) in virtual time: *thousand* takes 9.2 and 6.3 s, *large* 43, 41 and 41, and *half* 25, 24 and 28.
Under order 2 *large* never ends, with or without the change. In the run that we read, only 1,000 of its 6,000 homes had been enrolled when it began. That is not traced.
`scripts/replay TestALongStormEndsThoughItsLinksAreFewerAndSlower 2` showed it.

The price is that a new cluster with fewer than three trains goes by the usual rate, so on slow links its first homes would resend too soon. `storm-field` and `busy` were not timed with the change.

**What remains.** On this machine the prober spends three quarters of a train in sending, so it measures one core and not the link. One node's estimate from eight trains was 289 thousand, which names 0.47 s.

## A quarter of `busy`

It too was slower at d8417e8a than at 51bd5a66, but its simulator had two cores fewer. So its first three storms ran side by side, on 16 cores each, and then changed places. Other tenants took about 200 core-seconds from each pair.

| | first pair: p99, s | second pair |
|---|---|---|
| 9d69552d | 4.18, 3.56, 3.51 | 2.96, 2.87, 5.40 |
| 3217d090 | 3.43, 2.96, 2.96 | 3.12, 2.84, 3.66 |

That shows no slowing, though it is too noisy to exclude one of 0.2 s.
