# Prequalification

**Today** the authority signs one signal for one region. Its homes put that through their filters in place of their sensors' readings, and nothing else changes. [The guide](../docs/guides/sell.md#prequalifying) has the commands.

## The problem

No operator buys a response that it has not tested, and a test cannot wait for the grid to fall to 49.0 Hz. But promise 9 says that no server can start a response.

## What is signed

| | |
|---|---|
| A ticket for each home, with its curve | Any group could be chosen, and the total power would be signed too. But the curves would stand still. Simulated homes lose 15% of their power in ten minutes, a test lasts up to 38, and rule 11 allows 5%. Not built |
| **One signal for a region, answered by the usual plans** | Chosen. It tests what would really happen, with the shard replacing homes that drop out. It is about 150 bytes, and the shard keeps nothing for each home |

The signed bound on homes is the numbers that their ids begin with. Where homes have moved between regions, that takes in more than the region, and only the shard keeps the test from the rest.

A reply with a warrant can be longer than a resent request, and a gateway sends no such reply twice. So a home that lost the first got nothing for up to 10 s. It gets its plan without the warrant, and is recalled for that.

A shard under test ignores other shards' evidence of calm, or it would take all of its homes for stuck sensors.
At a real crossing a home releases the test's activation and begins another. That is the rule for a second dip, so load that was off for the test stays off.

## Results

`TestTheNordicPresetsPassTheirProgrammes`: five nodes and 1,000 homes in virtual time, on the home network, one run each.

| product | found | verdict |
|---|---|---|
| `nordic-fcr-d-up`, 0.1 MW | steady state 100.4%; 5.4 s of energy by 7.5 s; 1.6 s after the nadir; 0.76 from −1 | passes 1 to 4 and 8 to 10 |
| `nordic-fcr-d-up-static`, 0.4 MW, load back over 45 s | starts in 0.6 s; 0 to 2.7% from the line; **falls 27.9% in 10 s** | fails 7 |
| the same, over 75 s | starts in 0.6 s; −0.7 to 6.4% from the line; falls 17.1% in 10 s | passes 1 to 3, 5 to 7, 11 and 12 |

The command then played both programmes in real time, to five node processes and 1,000 simulated homes, once each. Both passed every rule.
The dynamic one found 100.3%, 5.3 s, 1.6 s and 0.76. The static one started in 0.9 s, lay −1.6 to 6.7% from the line, and fell 19.0% in 10 s.

Rule 7 allows 25% in 10 s, and a perfect ramp of 102% over 45 s gives 22.7%, so [chance](restoring.md) decides it. An earlier attempt needed 5,000 homes, and passed at 24.3%.
To slow only the easing would have passed the test, which ends under the release, and changed nothing after a real one. So the product brings the envelope's [slow ramp](slower-return.md), for every release. Fresh power then takes 75 s in that fleet.

## Stopping a test

A newcomer interrupted a test, and 40 s later honest homes were suspects, with the reserve at 0.863 of 0.900 MW. A stop made the fleet forget the test.
The shard then took the other region's calm as evidence, while its own homes had yet to hear of the stop, or were restoring their load. No test had stopped one in a cluster.

| | |
|---|---|
| **A stop drops the warrant, and others' calm is ignored until the planned end** | For up to an hour, nobody can stand in for the region. Chosen at the second try |
| The shard remembers when a test left it | It needs a new field in the snapshot. Not built |
| A stop also brings the end forward to the last check-in | Our first choice. But homes that are cut off play on, and their share was lent meanwhile: a second reader got 140% of the contract (`TestATestIsStoppedWhileItsRegionIsCutOff`) |

The next order would have erased that margin in the same way. So a shard is under test from the order on, and an order for another region is refused until the margin has passed.
In `TestStoppingATestMakesNoSuspects`, 14, 21 and 28 of 200 homes became suspects under three products. With the change, none does.

The same reader found that `dynamic` played on a `static` region without a word. It warns, and does not refuse, since a user's own product may suit the tests.
An authority's command also failed on a node that was elected but not yet ready. That node waits for up to 10 s.
