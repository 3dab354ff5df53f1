# A device that was revoked before an event had a record in it

- **Status.** Fixed. Where neither the meter nor the homes can place the revocation, the row says `membership_unknown`, and is not counted as a record. See [forgotten time](../forgotten-time.md). The rest of this page is from before that.
- **Background.** It was first mended unless the nodes lose power too, and most homes have no dated report of the event.
- **Found by** the review of 4872d94.
- **Symptom.** It happened in a revision that was made just as the meter came back from a reboot, and that revision could be closed.
- **Cause.** The meter posts before it has read the nodes' clocks. Until then its new run may have any offset from the last, so the revocation could have been after the event.
- **Fix.** Settling waits, for up to 5 s, while a new run is that young and no reading connects it to the one before.
- **Tests.** `virtual.TestADeviceRevokedBeforeAnEventHasNoRecord`. Two of its four cases failed before.
- **Run again.** That test is the review's case.
- **Cost.** Settling can take 5 s longer.
- **What failed.** That did not help if no node's clock was read on both sides of the meter's reboot.
- **Attacked.** In virtual time, with all the nodes losing power at four places. Three gave the right records. The fourth needed the second fix.
- **Second fix.** The homes date the event by the very clock that dated the revocation. If over half of a shard's homes have a report that is placed in the event, and that puts the revocation before its start, the device has no record. Nor has one that they show to have been enrolled after its end. A device with a report always keeps its record.
  - *Tests.* `virtual.TestADeviceRevokedBeforeABlackoutHasNoRecordAfterIt`, the case that was open, failed before. `TestADeviceRevokedInADipKeepsItsRecordAfterABlackout` and `settlement.TestOnlyMostHomesCanShowThatADeviceWasNoMember` are guards.
  - *Cost.* A shard's answer to the settler has two more numbers for each home, which changes that format.
- **Left at the time, with proof.** With no such reports, nothing but wall clocks relates the revocation to the dip: the meter read that node's clock only before its own reboot, which may have taken any time. A run in which the dip came just before the revocation, and the meter's clock was fast, leaves the same evidence, and there the device must have a record.
  A few homes cannot be believed, since they may lie (promise 8). So the record stays, with no energy, until more reports come or `prearm clock link` settles it. `virtual.TestADeviceRevokedBeforeADipThatNoHomeSawHasNoRecord` was expected to fail.
- **Attacked again,** by reading and by its tests. Statements and their records are made by one path, so they drop the same devices. Nothing was found.
  The proof holds where no home has a dated report. Where only a few have, it rests on promise 8, as it says.
