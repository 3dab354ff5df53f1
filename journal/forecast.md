# What can be sold tomorrow

**Today** a region's forecast for an hour of the day is the second lowest of what it offered all through that hour in the last four weeks; with under 19 days, the lowest.
**It holds in 89% of hours on average, but in anything from 41% to all of one week's.**

## The rule

Denmark lets a varying pool bid what it will have nine times in ten. A new day falls under the k-th lowest of n days with a chance of k in n+1, whatever their distribution, so we take the largest k that keeps that to a tenth.
We measured no other rule. A mean would fail half of the time. Weekends of their own would have eight days, too few for any such bound. A forecast of the weather would do better, and is not ours to make.

An offer for 30 s of FFR says nothing of one for 20 minutes from batteries alone, so offers are kept by product. Hours go by the market's clock, as people do.

## Measured homes

The simulator's busy evening offers the same at all times, so any forecast would hold. `homes: measured` lives by [fitted figures](../docs/simulator.md#measured-homes).

| model | |
|---|---|
| Replay the recordings | The truest, but they are not ours to ship, and 14 houses would be 240,000 homes in lockstep |
| Hourly means, independent for each home | A large fleet would offer the same every day |
| **Hourly rates and quantiles, and one weather for the whole fleet** | Chosen. Each day's sun and load are like the day before's |

## Results

The target was that a forecast from three weeks holds in 85 to 97% of the fourth's hours. `go run ./experiments/forecast -seeds 40` plays 2,000 homes, with no cluster, in 40 draws of the weather.

| | |
|---|---|
| hours in which it held, over all 40 weeks | 88.6% |
| weeks that lay between 85 and 97% | **14 of 40** |
| the worst week | 41.1% |
| sold, of what perfect foresight would have | 54% |

So the target is met on average, and missed in most single weeks. Dull days come in runs, and a week's 168 hours are only a few independent trials.
