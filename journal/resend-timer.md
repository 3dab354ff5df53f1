# The first resend timer

**Today** [other rules](resends.md) hold. This is how the first timer was chosen.

**Problem.** With a node killed at the peak, a fifth of the fleet has sent its report to a dead gateway, and nothing tells
it so. On a home network 4% of devices lose one of their four packets. Either way p99 is a resend's timer, not our
work. We began with a timer of about 1 s, because in the transport spike resends at 250 ms doubled the server's CPU and its p99.

## Measured

240,000 devices, five nodes of 4 cores on one quiet 32-core machine, three runs with fresh seeds. The scenarios were
shortened, and the kill moved to 0.15 s after the release, which is the storm's true peak. p99 of the wait, in ms:

| first resend after | `storm` | `storm-kill` | `storm-home-kill` | CPU a device in `storm`, µs over calm |
|---|---|---|---|---|
| 1 s | 807, 673, 681 | 1,407, 1,429, 1,404 | 2,915, 2,904, 2,902 | 52, 44, 43 |
| 600 ms | 683, 705, 618 | 1,002, 1,024, 1,040 | 2,036, 2,039, 2,029 | 45, 45, 40 |
| 400 ms | 637, 678, 688 | 845, 851, 835 | 1,638, 1,696, 1,620 | 41, 44, 44 |
| 250 ms | 671, 642, 630 | 738, 730, 729 | 1,435, 1,439, 1,432 | 43, 42, 42 |

**Our guess was wrong:** we expected 250 ms to hurt the plain storm, as in the spike. It cost nothing that we could
measure. The spike's one server held a queue of 2 s, so nearly every device resent several times; each of our gateways has
a fifth of the fleet, and drains in about the time of one resend. What matters is the timer *against the queue*.

**Chosen:** the cluster names the timer in every reply, from its own size: 24 µs for each device per core, between
300 ms and 4 s. That is 300 ms for the contract and 960 ms for 2.4 million devices on 15 nodes. A fixed timer suits one
size only, and a device cannot learn it from calm round trips, which say nothing of a storm's queue.

That held only where packets are cheap. On virtual machines 300 ms was too soon, and a node's
[packet rate](packet-rate.md) now lengthens the timer, up to 4 s, and an acknowledgement has [its own](acknowledgements-first.md).

## Also changed

- **Back-off by halves, not doubles.** The slowest device of `storm-home-kill` took 4 to over 7 s: a dead gateway and two
  losses reach the long waits of a doubling timer.
- **A plain renewal still waits 1 s.** In calm a gateway holds requests for up to 200 ms, and nothing hangs on the answer.

## Not tried

Sending each first request to two gateways would hide a dead one entirely, for twice the packets in every storm.

## A round trip longer than a request's life

A request is given up after 10 s, and only the reply to the newest counts. The device allowed twice its last round trip, but learnt that only from a reply that counted. So a home whose trips stayed over 10 s never got a plan.

| option | |
|---|---|
| each unanswered request lives twice as long as the last | A dead line looks the same as a slow one. After every outage the whole fleet would be answered on requests up to 40 s old, with spent leases and poor dates. Not built. |
| act on the late reply | The ledger remembers two plans for each home, which is enough only because it does not. |
| **notice the late reply, and let the open request live longer** | Chosen. The life is twice the round trip, up to 45 s. |

Sixty homes with round trips of 30 s are now all armed and settled (`virtual.TestHomesOnVerySlowLinesAreArmedAndSettled`); before, none was. An ordinary storm on the home network gave the same history as before, byte for byte.
