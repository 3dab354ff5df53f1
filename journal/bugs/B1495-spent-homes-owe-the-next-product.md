# B1495: a change from a short product to a long one, in a long dip, loses all the pay

Fixed: a home whose response has served its time answers afresh under a plan that outlasts it. Other firmware that does not do so falls short, and the score says so.

Agents of 0.2.0 and earlier do not, so the check of a sale leaves them out wherever a longer product follows straight on a shorter one: at a block's start or end, or at the change itself (`reserve.TestATurnToALongerProductDoesNotCountOnEarlierAgents`).
The refusal gives the figure that the other homes offer, estimated from their number. We did not take their shares away: any product can be followed by a longer one, so they would have served nothing, and no fleet could be upgraded under its contract.
A second reader found three turns that this missed. A longer sustain time was none, since both sales were compared under the new one: each now has its own (`reserve.TestALongerSustainTimeIsATurn`).
A cancellation is now asked for its turns, and for nothing else (`apiserver.TestACancellationThatMakesATurnDoesNotCountOnEarlierAgents`). One that is already booked cannot be refused, so the status warns of it (`reserve.TestABookedTurnThatNeedsEarlierAgentsIsWarnedOf`). That looks only a day ahead, since it is worked out at each reading of the capacity.
The check shows that the other homes offer enough. That they take over in time from old agents which hold shares was not played.

- **Found by** a tester of the score, on five real nodes with simulated batteries and no fault, in two runs of two.
- **Symptom.** A region gave all of its `nordic-ffr` in a dip of 130 s. After 50 s it turned to as much `static`, under a lease of 20 s. From a lease later the score asked for the whole share, while the response went on falling to nothing. The pay factor was 0, for the first product too. With no change it was 1.
- **Cause,** by reading. `Chart.bandFor` asks for the whole new duty from a lease after the change, but the fleet gives no second response in one activation. The series is true: nothing was given.
- **Not chosen.** The score could excuse the fleet, as it does for a longer sustain time of one product. But the buyer of `static` would then pay in full for nothing, at 49.45 Hz.
- **Fix.** `Device.reopen`. The home learns of the longer time from any plan, even one of no watts, says that it is unanswered, and is planned like any other. No server changed. Homes end at their own moments, over 75 s, so each is replaced within a check-in and the fleet stays in its band.
- **A trap.** If being told of a longer time simply ended the answer, a thief could follow that with a short plan, and have a fleet stop and start every 105 s. So the home takes only plans that outlast its last response. Each must then be about twice as long as the last.
- **What the checker then found.** A battery that was asked again while it was still letting go took the fleet to 105.8%, so it now waits until it is seen to resume. A hand-back of no length made a record doubt its baseline, so a longer plan that is already held takes over with none.
  And an event ended up to 2 s before the response to its last timed plan could, since that plan was taken to end at a sample.
- **Tests.** `virtual.TestADipThatOutlastsATimedProductIsPaidInFull`, `device.TestAResponseThatHasServedItsTimeIsFollowedOnlyUnderALongerPlan` and `device.TestALongerPlanThatIsHeldTakesOverFromAResponseWithNoGap`.
