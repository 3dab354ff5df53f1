# Keys

**Today.** A device makes its own key. Its one traffic key is derived from its id and the secret of an *epoch*, so any gateway opens any packet with no session.
It fetches that key by a handshake with a node that the authority's directory lists. The secret changes daily, passes only from node to node, and is destroyed
12 hours after its successor is made. [The protocol](../docs/protocol.md#the-handshake) has the bytes.

**The problem.** One secret, in every `identity.json`, gave every device's keys for ever. The API gave the same keys to any `operate` token, and new keys travelled under
the old ones. With either, one datagram a home took 103 kW of armed power to 0, and neither a rotation nor a restore shook the thief off.

## How a gateway finds the key

`experiments/keys` opens a request and seals its reply for 48,000 devices in no order, on one core. These are medians of five.

| | µs | more bytes in a request |
|---|---|---|
| as before: a derived key for each direction | 3.39 | 0 |
| a ticket: the key, sealed under the day's, in each request | 2.11 | 64 |
| **one key, derived by epoch** | **1.98** | **0** |
| the same, with the expanded key cached | 1.62 | 0, but 1.3 kB of memory a device |

Tickets could expire one by one, and could hold keys that were agreed and not derived. Neither is worth nearly doubling a renewal of 70 bytes. Most of the gain
is from using one key both ways, which is safe because the IVs are random and the associated data differ. We had expected a cache to save most of what is left; cold, it saves 18%, and the garbage.

We allowed ourselves at most 10% more CPU for a check-in. We played one storm of 60,000 devices on five one-core nodes, with the commit that brought these keys (b27633a) and its parent in turn.
All the nodes together used 83, 82 and 84 µs a device before, and 83, 80 and 80 after. In calm they used 0.36 to 0.39 cores before, and 0.35 to 0.41 after. The daily handshake adds 164 µs to a day's 4,320 check-ins.

## The handshake

| | a gateway's µs | |
|---|---|---|
| the new key under the old, as before | 1 | Whoever has an old secret follows every rotation. A thief is never shaken off. |
| the device signs a fresh key, and the answer is sealed to that | 231 | A stolen *device* key opens no past traffic. |
| **the answer is sealed to the enrolled key** | **164** | Anyone can ask, but only the device can read. |

A signed hello would not keep strangers from spending the gateway's time, since checking it is most of the difference. We first meant to keep the cheap way for daily rotation
and the handshake for theft. One mechanism is enough: a day's handshakes cost the cluster 40 s of CPU, and the path that must work after a theft is then used every day.

- **It is never in a storm's path.** A gateway asks for it only in its reply to a plain renewal, in calm. Old keys stay good for 12 hours, so a region that is cut off
  during a rotation needs none when it returns. Devices and nodes keep their keys on disk, so neither a power cut nor a restart of every node costs any.
- **Silence does not start one,** or the end of every outage would be a storm of them. A gateway says so when it cannot open a request, in 12 bytes.
- **It has half of each core, or an eighth in a storm,** by resting for as long as it has worked, so nobody tells it the machine's speed.
  240,000 new devices on five one-core nodes, on the home network, covered the contract within 21 s of being enrolled, and all held a plan within 41 s (one run).

### The whole fleet at once

`experiments/keys/dead-keys` cuts off all 240,000 homes through a dip, discards the secrets meanwhile, and lets them back at the release. These are single runs
on five one-core nodes and the home network, on a machine that had other work. In both, every promise was kept, no lease lapsed and the reserve stayed over 101%.

| handshakes get only an eighth of a core | wait: p50, s | p99 | most |
|---|---|---|---|
| whenever reports are arriving | 28.3 | 51.6 | 57.6 |
| **while check-ins wait for more than 150 ms** | **12.1** | **20.0** | **26.6** |

We had taken "a report has come lately" to mean that the node was busy. But here each report must first get its welcome, so the nodes rested with nothing else to do.

The second rule is used only for five minutes after a discard, which a stranger cannot cause. With it always on, a storm under a flood of hellos had a p99 of 5.6 s against 1.7 s
(120,000 devices; one run each, of builds that differed in other ways too). So a fleet that returns long after a discard, or to a restored cluster, gets the first row.

## Where the secret lives

The fleet config has only fingerprints. The fleet group's leader makes a secret and commits its fingerprint; the other nodes then ask their peers for it. Wrapping it to each node's key
in the log would be simpler, but a log is never erased, and one identity would open all of it. Syncing it to a majority before the commit would save only a rare second rotation:
a leader that cannot find the newest secret within 2 s makes another. A restore has no secret at all, and every home makes a handshake.

The calendar can bring a rotation forward, which is harmless. Only a monotonic clock retires a secret, since doing that early is not.

## The directory

The authority signs one list of nodes, and not a certificate for each. With certificates a thief could hand a home five of its own choosing, and nothing would say what had been left out.
A list of 15 nodes does not fit a datagram beside a welcome, so it comes in pieces, each no longer than the hello that asks for it. A node's key is derived from the
authority's, so the authority keeps no record. It signs only addresses that the operator typed or that it has signed before, since the node that it asks may be the thief's.
For the same reason the client checks each new credential against the operator's profile.

## Replays

4,000 copies of a request of 69 bytes drew 4,001 replies of up to 298. A limit for each device would let a replayer use up the allowance for an honest resend, which had the very
same bytes, and comes from a new port whenever a home's router forgets the old. So a resend is now sealed afresh, with a count in its IV. A later attempt can only be the device's, and is always
answered; two copies of any other are. Resends are padded to 160 bytes, and no repeated reply is longer than its request. Padding every request would have cost the storm for nothing.
