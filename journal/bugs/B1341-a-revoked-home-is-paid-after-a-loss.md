# B1341: after a loss in every group, a revoked home is paid for later dips

Open. No fix has been tried. It is [B1003](B1003-a-loss-misdates-moves-and-revocations.md), where the fleet group has lost the revocation too.

- **Found by** a tester of the operator's tools, on five real nodes at 1a9a2174, once with an accepted loss and once with `recover`.
- **Symptom.** With two nodes down, ten homes were revoked. They went on following their fallbacks, and had no records in a dip 30 s later. The other three disks were then lost, and every step of the guide was followed.
  The statement had ten more records, with 3.2 kJ, and closed with no question. With the revocations on the two disks, it had none.
- **Cause.** The homes send their reports before `device confirm --audit` runs, and only `restore` takes the audit log earlier. `session.revokeAgain` revokes under the present date, and drops the entry's. `judgeMembership` judges only the records that have no report.
- **Test.** None in this tree.
