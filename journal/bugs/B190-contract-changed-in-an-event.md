# An event was scored throughout against the contract at its crossing

- **Status.** Mended.
- **Found by** a tester of the core, at 4de064be, on five real nodes, with no fault.
- **Symptom.** A booked block raised 300 kW to 450 kW, 10 s into a dip of 40 s. The fleet gave just that, and got a pay factor of 0. A fleet that had not grown would have got 1.
- **Cause.** A revision held one sale.
- **Fix.** It holds each change until the event's end, too, and what is owed follows them. For the lease that a change may take, the band holds both contracts. After that it asks for the new one, and allows up to the old,
  since no change ends a running response. A statement whose changes have since been declared or dated otherwise must be settled again before it is closed.
- **Tests.** `settlement.TestTheScoreFollowsAContractThatChangesInTheEvent` and `fleet.TestAnEventHasTheChangesOfContractThatCameInIt`. Neither builds without the fix; the tester's script is what showed the old answer.
- **Run again.** That script, once: an error of 1.3%, and a factor of 1. Its three cases with droop got 0, and so did a control with no change of contract: there the fleet comes back more slowly than the line falls.
- **Cost.** The books' format changed: sales have their lease, and revisions their changes. Only the first 256 changes in an event are followed, and such a statement is closed only with `accept_gap`.
  The lease of grace is this contract's term, like the staggered return of load. A grid operator who grants none will score lower. A change from before the crossing has none, as before.
- **What failed.** Nothing else was tried.
- **Attacked.** On five real nodes, with a share that grew at 49.6, 49.8 and 49.83 Hz. The last got a pay factor of 0 wrongly: [B200](B200-static-share-owed-before-it-triggered.md). Reading, and then a test, found [B201](B201-contract-forgotten-in-mid-event.md). Both are mended. Changes to or from droop were only read.
- **Attacked again,** on five real nodes, once each, with a block that began in a dip at 49.7 Hz and a slow recovery. No score was wrong. Droop that grew got a factor of 0.67, and droop with no change 0.91: the fleet came back later than the line fell.
  Static that turned to droop got 0.75, for the 104% that it gave from the start. Droop that turned to static got 0: running responses stay on the line, so the fleet gave at most 227 kW of 300, and `capacity` showed a shortfall.
