# A home was unplaced in an event that its report could not be of

- **Status.** Mended.
- **Found by** the review of 4872d94.
- **Symptom.** Reboot schedule 4200029 failed in every order.
- **Cause.** The system's. A faulty sensor's report fitted no event, so it made every record within 30 s of its loose date `unplaced`. But the home's previous report was surely of a later event than one of those.
- **Fix.** A report makes no record `unplaced` if a well dated neighbour rules that event out.
- **Tests.** That schedule, which is kept.
- **Run again.** It passes in three orders.
- **Cost.** None.
- **What failed.** The rule was first applied to merged reports too, whose activations lie on either side of the others. That left records `missing`, which `virtual.TestAFullBacklogIsMergedSavedAndSettled` showed. Their exception came after the attack.
- **Attacked.** By reading, and by playing the schedule in orders 1 and 2, which pass. It had not been kept, and now is.
- **Attacked again.** The exception for merged reports was only read. Such a report is placed in no event, so it rules nothing out for its neighbours either. Nothing was found.
