# Restoring load

**Today** a home's id gives it one or two of 128 slots of 350 ms. Its plan names one of those, in which it restores its load after a release, and each shard chooses so that the ramp is even.
A fleet of 4,800 homes comes back at 2.3 to 2.4% of the contract a second, where the limit is 2.5.

**The problem.** All load must be back within 45 s, and no faster than 2.5% a second on a 10 s mean. Plans may stand at 105%, and a perfect ramp
of that is 2.33% a second. So only 7% is left for chance. `TestScenarios/dip-as-it-heals` showed it: 2.6 to 2.8% a second, and one run in seven failed even
the 2.75 that small fleets were then allowed.

| option | |
|---|---|
| each home draws its delay, or takes it from its id | Even in homes only on average, and not in watts: a charger weighs ten times as much as a small battery's share. In 4,800 homes the busiest 10 s are up to a fifth over the mean. |
| a delay by the order of enrolment | Even in homes. But the planner arms only some of them, for different watts. Not built. |
| plan for less than 105% | The room is what [the hand-over](hand-over.md) and [fresh power](fresh-power.md) use. Not built. |
| **the shard deals slots by watts** | Chosen. It costs one byte in a plan that has watts, and 4 kB in each shard. |

**How a slot is chosen.** [The ledger](../internal/core/ledger/restore.go) sums planned watts by slot. Of a home's two slots, a grant takes the one whose spans of 10 s are less above an even ramp.
A car draws again about 2 s after it is handed back, so chargers are counted six slots later.

**The ceiling.** A silent home leaves the ceiling at the end of the latest slot of any plan under which it may be responding. After a restore from backup that is not known, so it is the last slot.

The fallback has no plan, so its delay comes from the id alone.

## A thief who wants the fleet to let go at once

At first a plan could name any slot and any sustain time. A stolen node armed every home to its rating, 217% of the contract, and dropped 131% in one second in mid-dip.
The rule is now that whatever a thief grants, delivery falls by at most a tenth of the contract in a second. An even ramp of 217% falls by 4.8%, so a server may crowd a second at most about twofold.

| the thief's lever | what the home does |
|---|---|
| a short sustain time | It refuses one under its envelope's least. |
| sustain times, or grants in mid-dip, timed to end together | It ends a response only at its own moments: one in every 45 s, set by its id and counted from the crossing. |
| one slot for all | It accepts only its own slots. |
| terms so long that no home could hold its share again | It used to hand back at the release, to free its room under the ceiling. It now waits for its slot. |
| in a second dip, a small plan or an expired lease, to replace a response that is still running | The load stays off until its own slot. The smaller response waits for that or, if it is owed from the crossing itself, runs beneath it. |

**How much choice a shard needs.** A delay of "the server's part plus the home's" does not work: a thief knows the ids, and undoes the home's part. If the home's part were secret it would have to
span 22 s, and chance within that breaks the limit of 2.5%. So the server chooses between slots that the id fixes. The table has the busiest 10 s of a shard of 1,000 homes over the mean, for 12 or 24 seeds.

| homes with a second slot | busiest 10 s: mean, and worst | the most that a thief drops in a second, in a large fleet |
|---|---|---|
| none | +25%, +39% | 4.8% |
| a third | +10%, +12% | 6.4% |
| a half | +7%, +11% | 7.2% |
| **two thirds** | +5%, +8% | 8.0% |
| any slot, as before | +6%, +9% | all of it |

Weighing slots by a triangle around each was worse (+15% with a third), since it crowded the ends of the window. So was keeping the running sum near a line (+13%).

**Measured** with the thief of `virtual.TestAStolenNodeCannotMakeTheFleetLetGoAtOnce`, which first silences the true gateways:

| the thief grants | homes | most delivered | greatest fall in 1 s |
|---|---|---|---|
| ratings, one slot, a lease of an hour and a sustain time of four | 2,000 | 217% | 8.2% |
| the same | 200 | 218% | **18.7%** |
| ratings, and every slot that lies in the same 3.5 s | 12,000 | 204% | 7.9% |
| a sustain time of 4 s, which is refused | 2,000 | 102% | 5.7% |
| the least sustain time, in a dip that outlasts it | 2,000 | 218% | 8.5% |
| the same with crowded slots, in a dip that ends as the responses begin to | 12,000 | 210% | 5.8%. It was 11.1% with [two ramps](#a-dip-that-ends-near-the-sustain-time) |
| that, but a long sustain time for all homes but those whose own moments fall on the crowded slots (played once, not in the test) | 12,000 | 210% | **10.5%**. It was 9.4% |
| other curves and leases of 1 ms, in mid-dip | 2,000 | 218% | 8.2% |
| plans of 1 W after the release, and then a second dip comes | 2,000 | 217% | 8.5%. It was 77%, at the second crossing, while the new response took the old one's place |
| no watts | 2,000 | 0% | |

**Two responses at once.** A response that is owed from the crossing cannot simply wait: its lease counts at the crossing, and may end meanwhile. So it begins, and the larger power is kept up until the old slot.
A request names one response, and the ledger counts one. So the device names the old, calls itself unanswered and offers only the new one's watts, and the ledger counts the new one as a plan, as it does for a response that waits.
If that plan is cut or lapses meanwhile, the ledger goes on counting the old curve, which covers the new one under either product. Just after a change of product it may not, and a lapse could then leave the difference uncounted. No run has shown that.

**What stays.** A small fleet falls by more than a tenth through chance alone. Of 200 homes about 100 can respond, and one charger is 5% of the contract. The table is for homes of our ratings, 218% of the contract in all,
that come back at independent, even times with no thief to choose them (2,000 draws). The 18.7% and 8.2% above are ordinary draws. Homes do not know of each other, so no rule in a home can do better.

| homes | greatest fall in 1 s: median, and 5th to 95th percentile | draws over a tenth |
|---|---|---|
| 200 | 17.6%, 13.9 to 23.2% | all |
| 1,000 | 10.1%, 8.8 to 11.9% | 53% |
| 2,000 | 8.5%, 7.7 to 9.6% | 2% |

A plan of no watts still keeps the fallback from acting: about half of the homes hold one in calm, and their fallbacks are not under the ceiling.

**The price.** Homes that have run low now keep their room under the ceiling until their slot. After a dip of 14 minutes the least deliverable power of a region went from 100.2% to 98.5%, while the rate of return fell from 2.7% to 2.4%.
In a fleet of batteries alone it went from 101.4% to 96.7%, under the 97% that we aim for. That fleet offers only 120% of its contract. At the release, 8.6% of the contract was held by responses that
their batteries could not give again, so the ceiling of 105% left 96.4%.

No rule in the home mends that. At a tenth a second a thief's 217% lets only 14% of the homes go in the first 3 s, which would free 1.2%. So the planner avoids the drain: nearly all of it was in batteries that had offered less than their ratings.

| least deliverable power, for 1,000 batteries | a dip 4 s after the first arming (three seeds) | 204 s after (two) |
|---|---|---|
| the same fraction for every battery | 96.1 to 97.8% | 97.3 and 98.8% |
| a narrower deadband near the whole offer | 96.1 to 97.5% | 98.8% (the second seed) |
| that, and a first share of 80% | 97.6 to 98.8% | 97.7 and 99.1% |
| **beyond a half, batteries at their ratings are filled first; the others' first share is 70%** | 99.0 to 100.4% | 99.6 and 99.9% |

The first share applies only where batteries at their ratings offer more than switched loads do. Without that, it armed more of those loads in a mixed fleet, and under droop they came back at 2.56% a second.
A fleet whose batteries are all limited by their charge, and has little to spare, has no energy for a second long dip however it is planned.

## A dip that ends near the sustain time

A response used to end at the earlier of its restore slot and its own moment. The id sets those independently, so two ramps added up.
`TestScenarios/drained`, released about 14 s before the sustain time ends, came back at 3.4% a second. `just-outlasted`, released just after it, came back at 3.9%.

| option | |
|---|---|
| derive the own moment from the slot | Our first guess. The orders agree only if the sustain time is a multiple of 45 s, or the moments are counted from the envelope's least. A thief would then choose the moment too: about 16% at most, for 13%. Not built. |
| after any release, only the slot counts | One ramp, even for a thief. But a response could outlast its sustain time by 90 s, and promise 7 is checked at 45 s. Not built. |
| squeeze the slots into what is left of those 45 s | One ramp for an honest fleet. But through the sustain time a thief could aim a third of the homes at one instant. Not built. |
| only the slot within the sustain time, and the earlier of the two after it | `drained` passed. It leaves the case of `just-outlasted` as it was. |
| **only the slot within the sustain time, and only the own moment after it** | Chosen. `drained` is under 2.5%, with 98.7% deliverable where it had 99.2%. `just-outlasted` is at 2.46%. |

**The price.** After a dip that outlasts the sustain time a home may restore later than its slot. The ledger takes the gap in its evidence of calm as the longest that a dip can have been.
If that reaches the shortest sustain time in force, silent homes stay in the ceiling for the whole 45 s.
A battery's offer allows for its own moment, so one that was planned to its last joule may reach its reserve before a later slot.

**What stays.** A thief can still put some homes on each ramp, by giving them different sustain times. That is at most the 8.0% of crowded slots and the 4.8% of the own moments.
