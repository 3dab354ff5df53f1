# C1021: a touch of 49.9 Hz used up FCR-D's 20 minutes

Fixed. An agent of 0.1.0 gets no share of a line. One of the first release cannot be told from sound firmware, and `prearm status` says so: see [admission](../admission.md).

**Why no fix exists for that one.** It sends no telemetry, no flag and no program's name, and the protocol makes all three optional. So firmware that ends its response at rest may send the very same bytes, until a response has rested.
By then the plan is with the home, and no server can end a response (promise 9). A shard that gives droop to the one gives it to the other, and firmware that follows the protocol must go on working.

- **Found by** a tester of the clients and connectors, on real processes, at 1b2866d4.
- **Symptom.** Under `nordic-fcr-d-up`, frequency touched 49.89 Hz for 2 s, and then rested at 49.93 Hz for 22 minutes. The batteries had given 368 J. Nothing was armed by then, as was reported, and a dip to 49.5 Hz got 0 W of 8,000. The statement had a pay factor of 1. With no touch the dip got 8,160 W.
- **Cause.** A line's response lasts until its release at 49.95 Hz, though it asks for 0 W. `sustainEnd` counts from the first crossing, and `followOwnDip` allows no other response meanwhile. The score's `Product.ages` has the same rule. [H431](H431-one-response-under-49.95-hz.md) was this for FFR.
- **Fix.** A response that follows or eases now ends at *rest*: it gives nothing, and frequency has been above its own threshold for 5 to 15 s, by its id. That holds for droop, for each step of a staircase, for a fallback of those shapes, and for the JavaScript device.
  The device is then unanswered, as after a product's own release, so the protocol needed no new field. The next crossing begins a response under the plan that is valid then, with a whole sustain time.
  A line's deadband no longer holds a few watts through a rest. A step's sheddings are still counted until the release, so a rest wears no relay.
  The score counts a line's endurance afresh after a rest of 15.4 s above its trigger, or 75 s more if it eases.
- **Released agents** keep the old rule. They go on stating their response, so the ledger counts it, and raises no share beyond it. They offer nothing once it is spent. The score now shows what they fail to give.
- **Tests.** `device.TestACrossingAfterARestIsUnderThePlanThatIsValidThen`, `settlement.TestALineIsOwedAfreshAfterARest`, and their twin in the JavaScript device. In the incident `lines-at-rest`, the planted bug "a line's response outlasts its rest" must break `lease`. The promise check has `TestALineMustEndAtRest`.
- **Cost.** A response used to outlast its lease until the release. One that has rested no longer does: a home that is cut off answers the next crossing by its fallback, as the brief asks. A staircase's deep steps can rest while the dip goes on.
- **Tried.** One time of 5 s for all. After a shrink, responses that stood in for plans then ended together, and a region was 16% short for a second: `TestAShareThatShrinksInADipIsWholeThoughTheReleaseIsSlow`.
  Spreading them left 11%, since steps at rest gave their shares to responses that were about to end. A step now keeps a share that fits under the responses' recent peak.
- **Not taken.** Counting only the time in which power is given. That would leave [C1030](C1030-an-expired-fcr-d-plan-answers-a-new-crossing.md), and no server could bound a silent home's response.
  A response that latches or is timed still lasts until its release, since it gives power all the while.
- **Attacked** on real processes. Four dips with rests between them, under an endurance of 60 s and a changing demand, were paid in full, with the right energy. So they were with one released agent, and on a cluster of `01cbffce`.
  Released agents that were spent by a rest got a pay factor of 0, as they should. In virtual time, droop kept its promises when its share or product changed in a dip that then rested and deepened. A home that is cut off in a rest was not replaced: [C1200](C1200-a-silent-share-is-lost-in-a-rest.md).
  On real processes, with ten heaters and three batteries, a droop share of 24 kW was halved in a dip that got 24,480 W. After 20 s halfway back, under a lease of 12 s, the dip deepened and got 16,980 W, all from responses that had run on.
  After 10 s, under a lease of 60 s, it got 24,480 W again, within that lease.
