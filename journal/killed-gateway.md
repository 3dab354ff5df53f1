# Why some storms with a killed node take twice as long

**Today** this is not mended. `storm-kill` mostly takes 0.9 s, but of six runs at d8417e8a and 3217d090, three took 1.16, 2.08 and 2.31 s. Ten at 9d69552d took at most 1.20.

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

## A quarter of `busy`

It too was slower at d8417e8a than at 51bd5a66, but its simulator had two cores fewer. So its first three storms ran side by side, on 16 cores each, and then changed places. Other tenants took about 200 core-seconds from each pair.

| | first pair: p99, s | second pair |
|---|---|---|
| 9d69552d | 4.18, 3.56, 3.51 | 2.96, 2.87, 5.40 |
| 3217d090 | 3.43, 2.96, 2.96 | 3.12, 2.84, 3.66 |

That shows no slowing, though it is too noisy to exclude one of 0.2 s.
