# C491: loads that draw just over their ratings can give over 105%

Fixed for the plans of a region whose loads hold over 60% of its share, and the marked test passes. Open by up to one point where they hold less, and in a hand-over, a refill or a region of very large loads. [Each way of closing those](../admission.md#the-loads-margin) took regions under 97%.

- **Found by** a reviewer of the fix of [C239](C239-relays-that-rise-together-in-a-cut.md), by reading.
- **Symptom.** A load still responds while it draws up to 5% over its rating, and offers only its rating. A region of such loads alone would shed 105.3% in the test. By arithmetic it can reach 108%, or 110% in a hand-over.
- **Cause.** The ceiling counts the rating. The device's margin is there so that noise does not withdraw a heater which is rated at just what it draws.
- **Test.** `shard.TestLoadsThatDrawJustOverTheirRatingsKeepUnderTheCeiling` was expected to fail.
- **What failed.** Counting 105% of each rating. That takes about half of the room above the plans from every ordinary fleet, and six tests of `shard` and two of `virtual` then fail.
  Beside responses that never end the reserve fell to 92.6%, and a tiny region under droop was short for 4.4% of the time, where 3% is allowed. A droop share that grew by half was not filled in 50 s.
- **What failed next.** Played again, that cure fails eight tests of `shard`. Keeping the 5% only as room under the ceiling, where it displaces no plan, fails seven, and still leaves 95.6% beside responses that never end.
  Those fleets have batteries to spare, so this is more than selling less: they would fall under 97% where they need not. A cure needs a planner that swaps loads for batteries before the room is wanted, and that was not built.
  Counting the margin only for loads that send no telemetry is the same change, since no home in those tests sends any.
- **Not tried.** A device that refuses at one watt over its rating. It would still shed under a valid plan (promise 1), so a rise in a cut would be as before. Released agents would keep the margin, and heaters that are rated exactly would come and go with the voltage.
- **What has been mended.** Two real agents, whose heaters always drew 4% over their ratings, gave 107%. A load now counts for the most that its telemetry has ever shown, up to 105% of its rating (`TestLoadsCountForTheMostThatTheyHaveDrawnOverTheirRatings`). That costs a fleet within its ratings nothing.
  What is left is a rise that no request has told of, and agents that send no telemetry.
