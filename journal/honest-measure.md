# An honest measure of the storm

**Today** the simulator's network has a memory, nodes can be starved or far apart, and `--ideal` shows what the homes and their network cost by
themselves. About a tenth of a node's CPU on loopback is still the kernel delivering its packets to the simulator.

Later work is timed against 5725bc2, the first commit with all of this. [Its figures](resends.md#the-figures) are in the "before" columns.

**Problem.** The first targets were met on a network that drew every round trip and every loss afresh. On that network a resend is a second
lottery ticket, so a short timer always looks good. Real slow homes stay slow, and real losses come in runs. We also could not say how much of a wait was ours.

## The network

| key | model | why this one |
|---|---|---|
| `sticky` | the logarithm of a round trip is a part fixed for the home, plus a part drawn afresh | the fleet's median and p99 stay as the scenario says |
| `burst` | each direction of each home is up or down for a whole period, by a hash of the home and the period | no state, and the mean loss is exact |
| `rebind` | the CoAP token carries the number of the home's port, and a reply with an old one is lost | homes share sockets, so a true change of port would move thousands at once. Nodes see no new address |

`starve` puts busy processes on each of the node's cores: three to a core for a share of 0.75. Without `--node-cores` they would starve the devices too,
so there, and in virtual time, the node is paused for that share of every 40 ms.

## The ideal

| option | |
|---|---|
| A model of the queue | It leaves out the devices' disks, the sockets and the machine. |
| A stand-in that also enrols and plans | A second planner and a second enrolment to keep true, and its homes hold other plans. |
| **Real nodes arm the fleet, and are then replaced** | Chosen. The stand-in reads the stopped node's keys, takes its port and cores, and renews whatever each home holds. |

It still opens and seals every packet, and a `kill` still kills it. On one core it is therefore not free.

## How much of a node's CPU is the simulator's

On loopback, sending a datagram also delivers it and wakes its reader. We had guessed that this was most of the 45% that an earlier profile put in `sendmmsg`.
These are parts of the nodes' CPU in the 3 s after a release, by `perf`: `storm-home` with 120,000 devices, one core a node, one run each, on a busy machine.

| | hosts sleep on their sockets | **hosts poll every 2 ms** |
|---|---|---|
| `sendmmsg` | 20.8% | 18.4% |
| of which delivering on loopback | 11.5% | 9.0% |
| of which waking the reader | 4.3% | 0.9% |

So the guess was wrong: waking was a twenty-fifth, and we took it away at the cost of 1 ms a round trip. The other 9% stays. A real network card's driver
would cost something in its place, and a node is spared its own receiving, which the hosts pay for. The p99 did not move by more than the noise
(1.64 and 1.96 s before, 1.67 and 2.10 s after).
