# Pair keys: once, and not during an enrolment

## The problem

[Tags](proof-of-reports.md) need a key between each home and each of its five seats. A seat worked that out when the home was enrolled, and again whenever its node started: 50 µs each time.
On four cores, enrolling 240,000 homes went from 15 s to 26, and two thirds of the nodes' time was this. After a restart a node of `busy` spent 36 s of a core on it, and a storm in that time paid for each missing key.

## Options

| option | result |
|---|---|
| a faster X25519 | None is to be had in Go: see [the wrong guesses](proof-of-reports.md#wrong-guesses). Eight at once in AVX-512 should take about 5 µs each, but that is cryptography in assembly of our own. Not built |
| two seats agree a key with the home, and each gives the other three a half of theirs | It saves three fifths. But it changes the homes' protocol, and a seat would then need two particular peers. Not built |
| work each out at its home's first report | That is the first storm, at 100 µs a report |
| work each out at its home's first check-in, and no sooner | A fleet that comes on line at once would pair while it shakes hands, though the nodes had been idle since the enrolment |
| **keep them on disk; and during an enrolment, pair only the homes that have checked in** | Chosen |

A home learns its seats from a reply. So until it has checked in it can make no tag, and its key is of no use. Its credential must first reach it, too.
A node therefore waits until an enrolment has paused, for one to three seconds by its length, and then pairs all the rest. The work is put off, and not saved: it is still 250 µs a home, once in the home's life, and once more for a seat that is refilled or moved.

**On disk,** each shard has a file of pages. A page has 1,024 public keys with their pair keys, under AES-GCM and a key that comes from the node's identity. It is never synced: one that is torn, old or another node's is
worked out again. That takes 48 bytes a home, and is in no backup.

**In memory,** a key is found by its home's position in the roster, which a check has looked up anyway. That takes 16 bytes, where the map took about 75, and saves a storm one cache miss for each report.
A state that is read from a snapshot may have other positions, so it gets a table of its own.

[The times](operators-jobs.md) are with those of the other jobs.

## Wrong guesses

- That a page could be bound to its members by using their public keys as associated data, and not storing them. A node that starts applies its log again, so its roster is often shorter than a stored page, which then would not open.
- That the pass which looks for homes that have checked in was cheap. It read every waiting home five times a second: 25 s of the nodes' 589 at 2.4 million. A shard where nobody holds a plan is now skipped.
- That a second without an order ends an enrolment. On starved nodes it did not, and a quarter of their time went on pairing.
- That three seconds would do for every enrolment. A few homes that reported two seconds after theirs were then unpaired, and N60's test failed.

## A faster X25519, after all

At 2.4 million homes, pairing takes [longer than enrolling](operators-jobs.md#the-third-round). So we built the first option, two ways.

| µs a key | the standard library | the other | |
|---|---|---|---|
| eight ladders at once in AVX-512 IFMA, on a crowded Xeon | 111, 90, 109 | 20, 21, 22 | `experiments/ladder`. Not chosen: it is our own cryptography in assembly, and the EPYC on which we time large fleets lacks the instructions |
| CIRCL, the median of 5,000 taken in turn | 56 | 44 | `variants/circl.patch`. Not chosen: its makers have deprecated the package |

The earlier finding that CIRCL gains nothing probably came of timing the two one after the other, on a busy machine.

A shard in which no home holds a plan is now paired on all of a node's cores, and not half. That should halve the wait on a machine of its own. It was not measured, since five nodes on one machine fill it either way.
