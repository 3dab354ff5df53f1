# Two events overlapped beside a closed one

- **Status.** Mended.
- **Found by** the review of 4872d94, in 2 of 17,000 random posts and closings, and not traced then.
- **Symptom.** With recordings that contradict each other near a closed event, two open events shared some seconds, or one was listed twice. Denser random posts showed it in 6 of 441 runs.
- **Cause.** A stay that has outgrown a closed event keeps the open events that it meets. It kept them whole, though new samples had split one and its other part had become an event too. It also took those outside the reviewed span, which were left in place as well.
- **Fix.** It takes only the events under review, and cuts each to the stay.
- **Tests.** `settlement.TestEventsBesideAClosedOneNeverOverlap` and `TestNoOrderOfPostsAndClosingsMakesEventsOverlap`, which failed before.
- **Run again.** The review's own run was not kept. The denser posts show no overlap in 105,000 runs.
- **What failed.** Cutting alone still listed an event twice in 6 of 57,640 runs.
- **Cost.** None is known.
- **Attacked.** Only by reading, which found nothing.
