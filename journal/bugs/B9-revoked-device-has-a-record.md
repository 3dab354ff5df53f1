# A device that was revoked before an event had a record in it

- **Status.** Mended, unless the nodes lose power too.
- **Found by** the review of 4872d94.
- **Symptom.** It happened in a revision that was made just as the meter came back from a reboot, and that revision could be closed.
- **Cause.** The meter posts before it has read the nodes' clocks. Until then its new run may have any offset from the last, so the revocation could have been after the event.
- **Fix.** Settling waits, for up to 5 s, while a new run is that young and no reading connects it to the one before.
- **Tests.** `virtual.TestADeviceRevokedBeforeAnEventHasNoRecord`. Two of its four cases failed before.
- **Run again.** That test is the review's case.
- **Cost.** Settling can take 5 s longer.
- **What failed.** If no node's clock was read on both sides of the meter's reboot, nothing can date such a revocation. The device then keeps its record, since losing one would be worse; `prearm clock link` settles it. `virtual.TestADeviceRevokedBeforeABlackoutHasNoRecordAfterIt` is expected to fail.
- **Attacked.** In virtual time, with all the nodes losing power at four places. Three gave the right records. The fourth is the case that stays open.
