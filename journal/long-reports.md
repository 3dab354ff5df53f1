# A long report goes in parts

**Today** a report's power has up to 8,192 points. Those that do not fit one request go ahead in *parts*, with the renewals that the home sends during the dip anyway.
The shard archives each part, and settlement joins them to their report. A report of up to 64 points travels as it always did.

**The problem.** A report had at most 64 points, and dropped the corner that mattered least to its energy. Under droop a battery moves whenever frequency has moved 8 mHz, and each move takes two points.
All batteries see the same frequency, so all dropped the same turns, and their errors added up. The energy stayed right, but the fleet was scored on a power that it never gave.

The table has the worst error of the scored power, beyond the checker's allowance for time. The promise is 2%. Runs are in virtual time, with 300 to 3,000 homes.

| | 64 points | 220 points, which fill one request | **parts** |
|---|---|---|---|
| 2 minutes of turning every 2 s, by 25 mHz | 11.7% | 0.0% | 0.0% |
| 15 minutes of that, on the home network | 15.9% | 15.7% | 0.0% |
| 3 minutes of turning every 1.5 s, by 120 mHz | 18.5% | 8.6% | 0.04% |
| 5 minutes of turning every 4 s, by 240 mHz | 28.0% | 4.8% | 0.02% |
| Britain, August 2019, with exact sensors | 5.4% | 0.04% | 0.04% |
| the Nordic trace, with exact sensors | 2.7% | 0.0% | 0.0% |

With 5 mHz of noise in the sensors, 64 points passed on both measured traces: noise makes homes drop different corners. That is why our own runs had not shown it.

| not built | why |
|---|---|
| a denser code, in one request | 14 minutes of wobble are 1,260 moves, which leaves 6 bits for each. A slightly busier dip would fail again. |
| "I followed my curve", with the meter's trace filled in | The score would then measure the model and not the homes. And a battery lags the line by up to 8 mHz, which near its top is a fifth of the power. |
| each home reports a random sample of the time | Right on average, but only in a large fleet, and a sample must be scaled up beyond the home's rating. |
| all parts after the release | Simpler, but ten more round trips in the storm after a long event. As built, p99 of the wait after those 15 minutes is 1.1 s, as before. |

**The bounds.** Those 14 minutes take 2,523 points and 10 kB for one battery, of a quota of 128 KiB and 8 KiB a day. A noisy power meter could make a point at every reading, so a
device keeps at most 64 for any 10 s. At that rate 8,192 points last 21 minutes, and in the wobble 45. A response that can last longer [spreads them over its whole time](bugs/B15-long-wobble-runs-out-of-points.md).
The flash ring doubled to 1 MiB, to hold a full backlog beside a running activation of that length.

**The price.** Settling holds one shard's points in memory, at 16 bytes each: some 800 MB for 20,000 batteries after such a wobble.
A restore from a backup can lose parts that were called saved. Their report then keeps its energy, and is scored on its mean power.
