# Sealed datagrams, with no session

**Today** a check-in is one CoAP datagram each way, holding a COSE_Encrypt0 under the device's traffic key. There is no session, so any node can answer any packet.
Two things below have changed: [the keys change daily](keys.md), by a handshake that is never in a storm's path, and a gateway [keeps the expanded keys](resends.md) of devices that it has heard in the last two minutes.

**Problem.** 240,000 devices each make two exchanges in the same instant, and a fifth of them may find that their node
has just died. Whatever a device must set up before it can speak is then done 48,000 times at the worst moment.

## Options

Measured in [`experiments/transports`](../experiments/transports): one 4-core server, 16,000 devices, nothing stored,
three runs. *Cold* is the first storm against a fresh server, which is what the survivors of a failure see.

| | cold p99, ms | CPU a device, cold / warm, µs | memory a device |
|---|---|---|---|
| MQTT over TLS | 2,862 to 3,124 | 675 to 691 / 124 to 202 | 38 to 43 kB |
| HTTPS | 1,972 to 2,350 | 448 to 484 / 94 to 128 | 26 kB |
| CoAP over DTLS | 4,662 to 5,210 | 809 to 956 / 154 to 216 | 55 to 59 kB |
| QUIC | 7,397 to 9,045 | 1,575 to 1,752 / 372 to 701 | 51 to 54 kB |
| **CoAP holding COSE_Encrypt0** | **156 to 202** | **30 to 37, cold or warm** | none |
| bare UDP echo, the floor | 70 to 114 | 15 to 20 | none |

**Chosen:** sealed datagrams. Any node derives any device's keys from [the day's secret](keys.md), so losing a node causes no
handshake. The price is no forward secrecy, and replay protection that we must supply: requests are numbered, and a
reply is bound to its request's IV. The same bytes go in an HTTPS POST where UDP is blocked.

## Details settled while building

- **The body is varints, not CBOR.** The same bytes go into five logs and the archive, where each byte is paid for
  many times, and a varint takes ten lines in any language. The seal is standard, so that libraries can do the
  cryptography.
- **A device's id is its shard and a hash of its name.** The first idea was its position in the shard, which makes
  every table an array. But after a restore from backup a new device could get the position, and so the keys, of one
  that the backup never saw. With a hash, enrolling a name again always gives the same id. It costs a map lookup.
- **Keys are derived for each packet.** In the spike a cache cost 1.2 kB a device, was slower cold and no faster warm.
- **A gateway believes only the shard about a device's newest number.** If any authentic packet could raise it, a thief
  holding keys that had been replaced could lock the true device out with one huge number.
- **A gateway keeps each device's last reply** (64 bytes), so that a resend or a replay costs no log entry.
