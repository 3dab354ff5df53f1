# A saved report that could not be placed left its record missing

- **Status.** Mended.
- **Found by** the review of 4872d94.
- **Symptom.** Forgetful schedule 4200043 failed in every order.
- **Cause.** The system's. A sensor became biased, so its undated report of the third dip was too deep for it, and fitted the first two. Only those two records said `unplaced`.
- **Fix.** A report that several events fit also makes `unplaced` any other that its loose date takes in.
- **Tests.** That schedule, which is kept.
- **Run again.** It passes in three orders.
- **Cost.** A few more records say `unplaced` where the home had no report of that event.
- **Attacked.** By reading, and by playing the schedule in orders 1 and 2, which pass. It had not been kept, and now is.
