# Uneven machines

## Seeing it on one machine

On separate machines, a storm lasted as long as the slowest of them needed. `packets_per_s` and `throttle` [give a node such a link](../docs/simulator.md#faults) on one machine, and in virtual time.
These figures are from before any change to the product. `TestUnevenMachinesAgainstEvenOnes` plays `storm-uneven` with a hundredth of its homes and rates, and again on even machines of the same total rate.
The rates allow the homes' own packets, four each, to pass in 0.64 s.

| in virtual time, in seconds | the wait: p50 | p99 | saved: p99 |
|---|---|---|---|
| even | 1.34 | 1.86 | 1.40 |
| uneven | 1.30 | **2.33** | 1.75 |

The median home does not notice the slow machine, and the p99 is its doing.

We expected that gap to grow as the links got slower. Instead it closes, because a second collapse hides it. A node does not know its rate, so it tells homes to resend after 300 ms.
Once the queues are longer than that, copies fill every link, and as each copy goes to another gateway, they fill all alike. With a fiftieth of the homes:

| the rates, against the scenario's | the least that they allow | even: p99 | uneven: p99 |
|---|---|---|---|
| twice | 0.32 | 1.18 | 1.32 |
| four thirds | 0.48 | 1.32 | 1.77 |
| the same | 0.64 | 1.89 | 2.30 |
| two thirds | 0.96 | 4.26 | 4.04 |
| a third | 1.92 | 16.5 | 16.1 |
