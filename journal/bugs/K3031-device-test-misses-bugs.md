# K3031: `device test` may pass faulty firmware

- **Status.** Open
- **Found by** a review of the journal.
- **Symptom.** It passed 25 of 45 planted bugs until it was mended for those, so more are likely. It does not judge FCR-N at all.
- **Cause.** It has too few trials.
- **Proposed fix.** Add trials, for FCR-N first, and plant new bugs.
- **Test.** None shows it yet.
