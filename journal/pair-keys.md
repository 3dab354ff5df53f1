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

At 2.4 million homes, pairing takes [longer than enrolling](operators-jobs.md#the-third-pass). So we built the first option, two ways.

| µs a key | the standard library | the other | |
|---|---|---|---|
| eight ladders at once in AVX-512 IFMA, on a crowded Xeon | 111, 90, 109 | 20, 21, 22 | `experiments/ladder`. Not chosen: it is our own cryptography in assembly, and the EPYC on which we time large fleets lacks the instructions |
| CIRCL, the median of 5,000 taken in turn | 56 | 44 | Not chosen at first, since its makers have deprecated the package. [It was later](#circl-and-why-there-are-still-five-agreements) |

The earlier finding that CIRCL gains nothing probably came of timing the two one after the other, on a busy machine.

A shard in which no home holds a plan is now paired on all of a node's cores, and not half. That should halve the wait on a machine of its own. It was not measured, since five nodes on one machine fill it either way.

## Pairing on the cores that an enrolment leaves idle

An enrolment of 2.4 million homes kept only 10 of 16 cores busy, while 12 million keys waited. **A node now pairs during an enrolment, on cores that the kernel says are idle.**
Five times a second it takes a quarter of those, or gives a quarter back if there are none. So five nodes on one machine do not each take them all.

These ran in turn, with five nodes and the command on 16 cores of a quiet EPYC. The third runs were cut short, so **the new builds have only two runs each.** In seconds:

| | 7561ec7a | pairing afterwards | pairing on idle cores |
|---|---|---|---|
| the command | 91, 85, 79 | 37, 35 | 42, 42 |
| then until the nodes rest | 5, 4, 4 | 59, 50 | 45, 41 |
| in all | 96, 89, 83 | 96, 85 | 87, 83 |
| processor time | 616, 548, 529 | 1,254, 1,117 | 1,234, 1,175 |

A fifth of the keys are ready when the command returns, which is 6 s later. In all it gains 9 and 3 s, which is no more than one build's runs differ by. That is level with 7561ec7a, and near the roofline: so much work fills 16 cores for 73 to 77 s.
On machines of their own, nodes have far more idle time, and should gain more. That was not measured.

With no core to spare it costs nothing: 96,000 homes on three cores took 8.4, 8.6 and 8.6 s in all without it, and 8.0 s three times with it.
But **on few cores enrolling is still slower than it was.** On four, 2.4 million took 83 + 205 s, against 143 (one run).

| also considered | why not |
|---|---|
| threads of the lowest priority | One that the kernel starves would hold up Go's collector |
| one inversion for many keys | Inverting is 7% of the profile, and it needs a ladder of our own |
| share a home's doublings among its five seats | A seat would multiply its secret by points that it cannot check |
| pair first on the two seats that vouch when nothing has failed | Most shards would be ready for a storm after two fifths of the work, but it ends no sooner. Not built |

Only fewer agreements would lower the roofline, and that changes the homes' protocol.

## CIRCL, and why there are still five agreements

On four cores pairing took 205 s, where all of 7561ec7a's enrolment took 143. In a profile 95% of it was X25519, so only a cheaper agreement or fewer of them could help.

These are medians of 3,000 calls taken in turn, in two runs on a crowded EPYC:

| | µs a key | |
|---|---|---|
| the standard library | 46, 51 | Devices keep it |
| **CIRCL** | 32, 34 | Chosen for nodes. A test compares the two, also on keys of low order and on those past the modulus |
| curve25519-voi | 48, 54 | The version that we got is from 2023 |
| the same, by way of Edwards points | 38, 39 | Converting takes about 11 of those |

**Wrong guess:** that "deprecated" meant abandoned. The notice is against X25519 itself, in favour of post-quantum schemes, and holds as much for the standard library's. Homes' keys are of that kind already.

We went through these ways to make fewer agreements, on paper. None was built.

| option | agreements | why not |
|---|---|---|
| only the two seats that vouch pair | 2 | The first storm after a failover pays for a key with each report |
| the other three pair when a home first checks in | 2, then 3 | It saves nothing for a home that is used. A benchmark whose homes never check in would show a gain, and a real fleet would pair while it shakes hands |
| one seat in each zone pairs | 3 | A leader without keys must ask two others in every storm. Two lost nodes in different zones can leave one |
| two seats agree, and each sends the others half of a key | 2 | If either is down during an enrolment, has just moved or lies, three more seats have no key, and storms go by signatures. Keeping the direct keys as a way out adds three tags to every report |
| the home wraps the other three keys under those two | 2 | It keeps the way out, with no more tags, and is the one to try next. But it needs a new option, replicated state and a transfer between seats, and works only after a check-in |
| two seats share one key | 3 | A thief of one can then forge the other's tags, until both have new keys |

Most would cost something in a storm, a failover or a theft, to spare work that is done once in a home's life and that no command waits for.
**Five times faster is out of reach with any of them.** It allows 48 µs a home for everything, and two agreements take over 50.

## The roofline, and the order of pairing

We looked once more for a way to enrol and pair as fast as 7561ec7a enrols, with no cryptography of our own, no weaker proof and no change to the homes' protocol. **We found none.**

These are the five nodes' profiles of one enrolment of 150,000 homes, at f2164a04, on four cores of a crowded EPYC:

| | processor seconds | µs for each of 750,000 keys |
|---|---|---|
| the ladder's steps, in CIRCL's assembly | 24.2 | 32.2 |
| the rest of X25519, nearly all of it the inversion | 3.2 | 4.3 |
| our own part: the hash, the lock and the table | 0.4 | 0.5 |

That is 37 µs a key, where one call by itself had taken 32 to 34. So there is no room in it for much repeated work, and tuning our code could gain about 1%.
At 33 µs, the 6 million keys of 1.2 million homes fill four cores for 50 s. Enrolling takes 36 s and 7561ec7a took 59, so **to draw level a key must take about 15 µs.**

| option | at best | why not |
|---|---|---|
| one inversion for many keys | 11% less | CIRCL exports its field arithmetic, but not its ladder's result before the inversion. We would have to write the ladder |
| a newer CIRCL | | We have the newest, 1.7.0 |
| another library | not timed | The ones with AVX-512 IFMA that we found are in C (wolfSSL, Firedancer) or Rust. Releases are built without cgo |
| [fewer agreements](#circl-and-why-there-are-still-five-agreements) | 60% less | Each way changes the protocol, or costs something in a failover or a theft |

### Pairing first where a node would vouch

The work cannot shrink, but the time in which a storm is slower might. A storm needs the keys of two seats in five: the leader, and the seat that it asks first.
Nodes go through their shards by number, so the last shard has no keys until nearly all the work is done.
With `experiments/variants/on-duty.patch` a node takes first the shards in which it has one of those two duties. No key or message changes.

By arithmetic, all shards are then ready after two fifths of the work. With five nodes in three zones it is three fifths, since two leaders ask the same node first.
It could also do harm. A leader that has its keys waits only 150 ms for a seat that lacks them, and then asks the others, which derive them too.

`experiments/jobs` has a stage `storm` to time this, in which every home sends one tagged report. Its homes hold no plans and see no dip, so it is not a whole storm.
Five seconds after 160,000 homes were enrolled, it took 19.5 s without the patch and 17.7 s with it. That is one run of each on four crowded cores, and shows nothing.
**The patch is not in the product,** since no gain had been shown.

**Wrong guess:** that the 45 µs of a key in a node, against 33 for a single call, might be waste of our own.
