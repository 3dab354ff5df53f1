# One lost answer stopped the meter, if a spare had posted its dip

- **Status.** Mended.
- **Found by** a tester of the fix of [B110](B110-kept-dip-refused-after-a-spare.md).
- **Symptom.** A meter was cut off, and a spare posted a dip and was stopped. The first came back, and lost the answer to its backlog. Every later post was refused, so no later dip was an event. Both clocks were right.
- **Cause.** A dip that another meter has posted was left out only while that meter's run was the last. The first copy of the post had ended that.
- **Fix.** It is left out too if the poster's own run is the last, and began within the post.
- **Test.** `refmeter.TestAMeterGoesOnThoughTheAnswerToADipThatASparePostedIsLost`, which fails without it.
- **Run again.** On real nodes, with both meters played through the API, the seven posts after the lost answer were refused before, and are now taken.
- **Cost.** None is known.
- **Attacked.** By test, in 210 mixes of the dip's time, the spare's start and its clock, each with a lost answer. It held where the clocks agreed, but not if the spare had stepped its own: [B150](B150-kept-dip-just-after-the-cut.md).
