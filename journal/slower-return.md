# A slower return

**The problem.** Load must come back at no more than 2.5% of the contract a second. Over 45 s an even ramp is 2.3%, and after the sustain time no shard evens it out.
400 homes came back at 2.7 to 3.5%. [Three attempts](bugs/H20-uneven-ends-of-the-sustain-time.md) to even that ramp failed, so we lengthened it: a home's own moments are 75 s apart.

| load came back at, a second; one play each | 45 s | 75 s | and late responses wait |
|---|---|---|---|
| 400 homes, released just after the sustain time | 2.7 to 3.5% | under 2.5% | under 2.5% |
| 12,000 homes, the same | 2.42 to 2.56% | 1.62% | 1.58% |
| 4,000 homes, released 58 s after it | under 2.5% | **3.0%** | 1.3%, but the play ends 29 s after the release |

**A wrong guess:** that a longer ramp could only help. As the first responses end, rested homes take their place, and those come back in their slots after the release.
If the first ramp is still running then, the two add up. By reading that was so at 45 s too, for a release that no test had.

| for the late responses | by arithmetic |
|---|---|
| End at their own next moments | Up to 2.53% before chance |
| Squeeze them into the time that the first ramp leaves | Even at 1.4%, but deep steps of the staircase are late too, and could all land in 5 s |
| Delay every slot by 30 s | Up to 2.4%. A thief gets two ramps of slots to add up: 19% in a second |
| **Slots in the first 30 s come 45 s later** | Up to 2.4%. No moment has more homes that a thief could put there |

**The envelope.** A credential's `hold_s` is the longest sustain time and 45 s, and homes cannot be visited. Where 75 s would pass it, the window stays 45 s.
A window that shrank smoothly would let a server aim a home's moment by its sustain time. Cutting responses off at `hold_s` would bring 40% back at once.

**The ledger.** Fifty seconds of calm showed that all load was back. After a dip that may have outlasted the sustain time it waits for the whole window.
A silent home with no word of calm stays in the ceiling 30 s longer.

## A small fleet

After an ordinary release, 400 homes came back at 2.54 to 2.83% a second, though their shard evens the slots out: the whole margin is one charger. In a shard of 1,000, the busiest ten seconds of 60 seeds were within the rate.
So a cluster founded for fewer has `slow_restore`, which stretches the slots over 75 s. Six seeds of 400 homes then came back at 1.7 to 2.1% a second.

It is in the envelope, and so fixed for good. In the contract it could follow the fleet's growth, but a thief could then put homes on both ramps: by arithmetic 11% in a second.
It costs 30 s of fresh power. The ledger frees a silent home's room only when the whole window is over.

## Two releases

A stolen node's plans of no watts made delivery fall by 14.3% in a second, where we claim a tenth. It left some homes on the first release's ramp and put others on the second's.
Load that is still off at a release joins that release's ramp. `plans-of-no-watts-in-a-second-dip` then falls by 8.2%.
