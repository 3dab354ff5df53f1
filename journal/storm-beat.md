# The beat of a storm, and when it ends

**Today** the beat is 40 ms, and up to 120 ms for a node with many seats on a core. It goes back to calm's once only stragglers are left.

**Problem.** Every row on one machine missed. A report cost 55 to 121 µs against a target of 40, and `storm-field` took 3.6 s against 3.1.

## The beat

A node with over 32,000 homes a core forwarded every 80 ms. That rule was fitted when each shard had its own log and calls. With [one log](one-log.md), ten shards cost little for each beat, and a hundred still cost much.

These are single runs near 9aadaaab, on a quiet machine, with one core a node and the profiler on. *µs* is all CPU beyond calm's, for a report.

| beat, ms | `storm-field`: p50, p99 | µs in its first 5 s | a quarter of `busy`, two storms: p99 | µs |
|---|---|---|---|---|
| 40 | **1.42, 3.40** | 63 | | |
| 80, as it was | 1.79, 3.80 | 57 | 3.31, 3.12 | 62 |
| 80, strict | 1.76, 3.66 | 51 | 3.30, 3.08 | 61 |
| 120, strict | | | **3.10, 3.02** | 53 |
| 160 | 1.77, 3.79 | 50 | 3.19, 3.08 | 48 |
| 160, and late batches wait | | | 3.19, 3.16 | 56 |
| 200, strict | | | 3.50, 3.09 | 47 |

So the two want opposite changes, though they have about as many homes a core. The beat now goes by seats. A node with over 100,000 homes keeps 80 ms, because on separate machines packets are the limit, and we did not measure there.

**A wrong guess: strict beats.** A batch that misses its round is answered after the next beat, so the batch behind it leaves late too, and misses in its turn.
*Strict* had that one wait for the beat, and had leaders gather for 8 ms, not 3. It gained no more than runs differ, and was not kept.
