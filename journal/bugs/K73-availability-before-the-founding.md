# K73: availability lists a day from before the cluster was founded

Fixed.

- **Found by** trying [the manual](../the-manual.md), and shown again by a tester of suspected faults.
- **Symptom.** A new cluster lists 48 half hours of zeros. The audit log also gives a period of `1100d` as `26400h0m0s`.
- **Cause.** The default period was the last day, whenever the cluster began.
- **Fix.** Without `from`, empty half hours before the first contract are left out. The audit log gives whole days as days.
- **Tests.** `apiserver.TestAvailabilityListsNoTimeBeforeTheFoundingUnasked` and `fleet.TestAPeriodOfWholeDaysIsAuditedInDays`.
- **Cost.** None.
