# Ten years of the fleet group's state

## The problem

The fleet group's state was one JSON value, and nothing is applied while it is encoded: for each snapshot, and about once a minute to compare the replicas.
Two limits would also have stopped six million homes. Enrolment ended at ten million names ever used, and tokens could settle for about five years.

`BenchmarkTenYears` builds those books: 120 shards, an event a day, three revisions of each, and twelve million names. On the old code a token was refused before the names were reached.

## Options

| option | result |
|---|---|
| shard the names over several groups | Not built. An enrolment would need two logs to agree again, which [orders](orders.md) had just ended |
| move closed statements to the group's history | Not built then. Closing, retention and the list of events all read them inside the state machine, which has no disk |
| encode a frozen copy while entries are applied | Not built. Every command would have to copy what it changes, and one that forgot would corrupt a snapshot |
| **keep the names as the bytes that a snapshot holds, and write a revision's cuts as one string** | Chosen |

The register is two tables of fixed records, each in 8,192 sorted buckets. A snapshot copies the buckets, and a comparison takes their checksums.
Before, each claim moved half of one long array, and looked for every name in every other region.

## What each gains

These are elapsed times on a busy machine, two iterations each.

| | before | after |
|---|---|---|
| the register: a snapshot of 2.4 million names | 0.94 s, 51 MB | 0.18 s, 62 MB |
| the register: claiming 10,000 more, in one region | 57 ms | 39 ms |
| the cuts, with a faster gzip: a snapshot of ten years' statements | 6.4 s, 40 MB | 1.6 s, 16 MB |
| both, with twelve million names | refused | 1.8 s, 328 MB |

The limits are now 30 million names, and about 14 years of such statements.

## The price, and what is left

A name takes 26 bytes, where differences took 21. A stolen token can make the books hold three times as many cuts, which is about 500 MB of memory.
After ten years the group still pauses for over a second each minute. Shards and homes do not wait for it, but an operator's change does.
A fleet of 110 shards with 20 events a day reaches the limit on statements in two or three years, and that on events in seven. The rest of this page is about that.

## Twenty events a day

All of the above counted one event a day. Twenty make 73,000 in ten years, and four things would have stopped them.

| | reached after |
|---|---|
| the weight that tokens may give the statements | two or three years |
| ten million samples, since an event keeps about 500. We had missed this one | three years |
| closing a statement fetched every closed one, in a message of at most 256 MB. So did listing the events | three years, by arithmetic |
| 50,000 events | seven years |

### Options

| option | result |
|---|---|
| raise the limits | Not built. Two revisions of each event would take 3 GB of memory, and 20 s to encode |
| keep each event's revisions in memory, compressed | Not built. It ends the pause, but still grows by 1 GB |
| move them to the disk when their reports expire | Not built. The thirteen months on line are already past the limit, and a fleet that closes nothing is never helped |
| have the state machine read its own history | Not built. Recovery and restore replay the log with no archive open |
| **shelve all but 64 events' revisions, and have a command bring the ones that it needs** | Chosen |

The leader moves the oldest event's revisions into the group's history, which is already copied to new seats and into backups. The state keeps a *slip*: their hash, and the little that retention needs.
To revise or close that event, the leader reads them from its disk and puts them in the command. Every replica checks them against the slip. So applying an entry still needs no disk, and it does not matter whether the statement was ever closed.

- **Closing** asks first for the earliest entry that can hold one of its reports, and fetches only the statements that cut a log after that. Each 64 slips share a record of their furthest cuts.
- **Lists** come in pages, and can leave the statements out.
- **The trace** round an expired event is cut to what its statement shows, which is about a quarter. It is encoded apart from the JSON.
- **A stolen token** could now fill disks in place of memory. So the leader shelves at most 25 MB a day, after a first burst, and the old limit holds for the rest.

### Measured

`BenchmarkTenYears` now has 73,000 events with two revisions of 120 shards, thirteen months of them unexpired, and twelve million names. Three iterations each, on a busy machine.

| | one event a day, before | twenty a day, after |
|---|---|---|
| a snapshot without the names | 1.6 s, 16 MB | 0.42 s, 36 MB |
| with them | 1.8 s, 328 MB | 0.63 s, 348 MB |
| the comparison, each minute | about as long | 0.32 s |

### What is left

- The group still pauses for a third of a second each minute, for the list of events, the slips and the trace.
- The limits are 100,000 events and twenty million samples. A fleet with twenty events a day that never deletes reports reaches the second in five or six years. For six million homes it would hold 7 TB of them by then.
- A slip has one first minute for all shards. If one shard's clock was in doubt, the others keep their reports that much longer too.
- After a restore, closing reads every statement of the earlier epochs again. That is slow, but bounded in size.
