# A faulty meter's backlog overwrote what a sound spare had measured

- **Status.** Mended.
- **Found by** a tester of the fix of [B161](B161-two-dips-beside-a-wrong-spare.md), which caused it.
- **Symptom.** On five real nodes with 600 homes, with both meters played through the API and all clocks right. The first meter's sensor was faulty while it was cut off.
  The spare stated a dip of 10 s, with a pay factor of 1. The backlog said 20 s and was taken, so the pay factor became 0, with no error. A dip that the spare had seen as calm became an event with 600 homes missing.
  Before B161's fix both were refused.
- **Cause.** A dip that is fitted in takes the place of calm. That is right if a wrong clock put the calm there. Nothing asked whether it was of the same true moments as the dip.
- **Fix.** A dip is not fitted in if one of its samples is over 0.1 Hz from all that was posted within 2 s of the same true moment. Where that calm was thinned out, the limit is 49.76 Hz.
  The post is refused with that reason, so the meter keeps its recording, and the operator says which sensor was right.
- **Test.** `settlement.TestABacklogDoesNotOverwriteWhatASpareMeasuredOfTheSameMoments`. Each of its four cases fails without the fix.
- **Run again.** On real nodes, once each: both backlogs get 409 and the events stay as they were, and a dip beside a spare that is 3 s slow is still fitted in. 1,200 of B161's mixes have the same verdicts as before.
- **Cost.** If it is the spare's sensor that was faulty, the true dip must be imported by hand, as before B161's fix.
- **Attacked.** On five real nodes with 600 homes and meters played through the API, once each. The first case got 409 and kept its event, and so it did with the spare 3 s slow.
  A false dip beside a spare that was 3 s fast got 409 and made no event. A sound backlog beside such a spare was taken. Nothing was found. Noisy sensors were not tried.
