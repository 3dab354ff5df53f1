# Ten years of the fleet group's state

## The problem

The fleet group's state was one JSON value, and nothing is applied while it is encoded: for each snapshot, and about once a minute to compare the replicas.
Two limits would also have stopped six million homes. Enrolment ended at ten million names ever used, and tokens could settle for about five years.

`BenchmarkTenYears` builds those books: 120 shards, an event a day, three revisions of each, and twelve million names. On the old code a token was refused before the names were reached.

## Options

| option | result |
|---|---|
| shard the names over several groups | Not built. An enrolment would need two logs to agree again, which [orders](orders.md) had just ended |
| move closed statements to the group's history | Not built. Closing, retention and the list of events all read them inside the state machine, which has no disk |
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
A fleet of 110 shards with 20 events a day reaches the limit on statements in two or three years, and that on events in seven. Archiving closed statements would end both.
