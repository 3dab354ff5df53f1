# K73: availability lists a day from before the cluster was founded

Open. No time yet.

- **Found by** trying [the manual](../the-manual.md), and shown again by a tester of suspected faults.
- **Symptom.** A new cluster lists 48 half hours of zeros. The audit log also gives a period of `1100d` as `26400h0m0s`.
- **Cause,** as read. The default period is the last day, whenever the cluster began.
- **Test.** `apiserver.TestAvailabilityListsNoTimeBeforeTheFoundingUnasked` is expected to fail. The audit log's wording has none.
