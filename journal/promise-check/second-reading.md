# A second reading of the checker and the tests, from 7561ec7a on

The reader wrote none of these changes. Every change to `internal/sim/check` was read whole. In other tests, the hunks that remove a line were read, the longest only in part.
The doctored histories that were lacking are in `internal/sim/check/edges_test.go`. Five rules were also loosened on purpose, one at a time, and one of those histories failed for each.

## The checker

| commit | change | verdict | doctored history |
|---|---|---|---|
| 91fd26a9 | a later checkpoint of equal energy may show the last plan | sound. It adds one outcome, and only for the last plan | had one |
| 0061c0bd | linked events | sound | added: a liar paid past the last event, or for one too late to be linked; a faulty sensor paid over the cap |
| c7dbdfdb | the fullest saved form is demanded | stricter | had one |
| c5c6e023 | true power | new, but **it passed 110.2%**, by adding 5% of the switched loads to 105%. Mended in f983335c | had none for the sums. Added: 105.1% fails |
| 9358c78f | a load may outgrow a thief's plan | sound | added: not the cluster's plan, beside a thief |
| d413396b | shapeless reports | as ruled | had two |
| 096b6ae6 | every stray is judged | stricter | |
| 4646fa56 | products share only watts | as ruled, but **looser for a region**: see below. Stricter for the fleet | added: the fleet's line has no rating to spare |
| 4fb27c57 | unknown loans stay at the last figure | as strict | had one |
| f983335c | one load may pass its plan if its draw rose later | looser for one home, stricter for the sums | added: a rise 50 ms before the request |
| c8b01be8 | 75 s after the sustain time | **too wide**: a fresh response in the next dip could stay off for 59 s after its release. Mended in ea1b5eb5 | added: that one, and both sides of the two other new allowances |
| bb21ed2e | 75 s after a release, if the fleet chose so | as ruled | had one |
| 77a10842 | baselines and notes | stricter. A way back that a power cut ended may be stated as up to 5 min, which is wider than any plan's 75 s | had eleven. Added: a power cut after the load is back |
| b5d8fa77 | a way back may end at a crossing that is dated early | sound: it is the dating error, and only beside a crossing | added: a second early; 0.4 s with no crossing near |

**A region during a change** may now hold its new limit *plus* its old responses, up to its old limit. Before, it could hold the greater of the two, and the design's older note still reads so.
The history that failed with 3 idle homes needs 53. The restated promise 5 allows it, so it stands.

**An older loophole, left as it was.** If a home with no share turns to its fallback, and an old disk sends the checkpoint from before the turn, the record may say `delivered`, with no energy.

## Other tests

These demand less than they did. Each follows a ruling or a changed design, and none is hidden.

| test | demanded | demands |
|---|---|---|
| `TestAFastSensorOnASteadyGridAnswersADipInTime…` | an answer after any pause between values, up to 1.5 s | from 400 ms on, the home may go off offer instead. That is the price of B112 |
| `TestASlowPowerMeter…`, renamed | meters of 1 s and 2 s stay on offer | the probe refuses them |
| two of SunSpec's (H56) | another's setpoint under our timer is left alone | it is taken for ours, since nothing else may write one |
| five of the baseline's (H14, H55, H70, H121) | the true energy | energy by the published baseline, and a note that says what was assumed. A heater whose thermostat would have opened is still paid 33 kJ for 12 kJ |
| B74, O151, C220 | no number twice; availability never falls | no *name* twice; it falls only in a new revision |
| B71's two | a record, or none | `membership_unknown` |
| `TestTheConsoleLogsIn…AfterABlackout`, renamed | a login | the reason for waiting |
| three that settle by an untrusted wall clock (23faec3a) | `missing` | `membership_unknown`, or they trust the clock first |

`TestPlannedPowerWouldComeBackEvenly` kept its limit, but [the planner's weighting was chosen on its seeds](../full-pay.md), so its passing shows little.

The tests that were deleted went with their mechanisms: plans at the foot of the line, the shards' own turns and limits on fallbacks, and leases that were held back.

## The stored field `Recordings`

It lists the stretches of the trace that a recording began. A hole just before such a start does not cost an event its pay factor.
It is bounded by the known stretches, kept in order, and left out when empty.

- **A fault, since mended.** A live meter that came back 2 s before a dip rightly gave no pay factor. Importing one sample that the trace already had then gave one, though nothing had been learnt of the hole.
- **A limit, now in the manual.** A recording with a hole is unscored if it is one post, and scored if it is cut at the hole. The Go client never cuts there.
- **The mend's own field, `Inherited`,** lists format 1's starts that no live meter began, so that importing an old recording again gives its pay factor. It is written once. For those starts alone a repeated sample still counts.
