# A good date was moved by 0.6 s to fit a dip

- **Status.** Mended.
- **Found by** the review of 4872d94.
- **Symptom.** The fleet was scored on power that came after a home had gone dark.
- **Cause.** A date that just missed its event was fitted to the dip's shape, however good it was.
- **Fix.** The shape moves it no further than its uncertainty, as for any other good date.
- **Tests.** `settlement.TestAGoodDateJustBeforeADipIsNotMoved`, which failed before, and reboot 4100069.
- **Run again.** That schedule passes in three orders.
- **Cost.** None.
- **Attacked.** By reading, and by the review's test. That schedule passes in orders 1 and 2, and is now kept.
