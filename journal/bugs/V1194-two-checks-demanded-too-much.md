# V1194: two checks demanded what no correct system could do

Fixed, in the checks. The product is unchanged.

## A response's own moment

- **Found by** `device.TestPromisesHoldWhateverHappens`, in about one of 5,000 stories.
- **Symptom.** "Delivers 2000 W at 62.9 s, with an end at 62.8 s (promise 7)."
- **Cause.** A response outlasted its sustain time, and a short dip followed before its own moment. The onlooker demanded the load back within 45 s of that second release. Rules 13 and 15 keep the own moment, which is within 75 s of the sustain time. Two ramps at once would break the limit on the rate.
- **Fix.** The onlooker keeps the earlier deadline for such a response or remainder. An activation with no response of its own gets the same longer window as one with, once the fleet is letting go. 120,000 stories then passed.
- **Test.** `device.TestAResponseThatOutlastedItsSustainTimeKeepsItsMomentThroughALaterDip` is new, and demands that moment to the sample.

## A withdrawal that nobody has heard

- **Found by** `TestProductSchedules/8100044`, which is kept.
- **Symptom.** "At 44.801 s north was 1160 W short, but 63630 W were reported."
- **Cause.** Two cars were released, and could withdraw their 11 kW, only at 43.9 s, while the shard had no leader. A call that had waited for the election was answered at once, and their requests 50 ms later. The figure was within their acknowledged plans, as promise 2 demands. No node could have known better.
- **Fix.** In an outage of nodes, a report may be over by what homes lacked as they sent requests that are still unanswered.
- **Test.** `check.TestAShortfallIsReportedAndNoWorseThanResponsesForce` keeps its cases. Two new ones still fail the check: once the homes are answered, and if the report is over by more.
