# O402: after an upgrade from the first release, `pay` knows no hour until the contract is set

Open. No time yet.

- **Found by** a tester of the operator's tools.
- **Symptom.** No later hour had `sold_wh` or `payable_wh`. Setting the contract did not mend the hours between.
- **Cause,** as read. The upgrade leaves the last sale without `Shares`, though the schedule has them, and `pay.sold` calls such a sale unknown.
- **Test.** `fleet.TestTheStandingSaleHasItsRegionsAfterAnUpgrade` is expected to fail.
