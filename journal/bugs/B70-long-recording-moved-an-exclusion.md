# A long recording gave an exclusion to another dip

- **Status.** Mended.
- **Found by** a tester of the operator's tools.
- **Symptom.** The meter was an hour slow, and two dips were 65 minutes apart. A home was left out of the second. After one true recording of four hours at 20 Hz it was left out of the first instead. The second fix of [B28](B28-exclusion-went-to-another-dip.md) did not stop that.
- **Cause.** A recording of over 100,000 samples is sent in parts, and dips were paired within each part alone.
- **Fix.** Each part names the whole period. It is refused if any event of that period leaves out devices, or is closed and may not be reopened. So the first part is refused, and nothing has changed.
- **Tests.** `apiserver.TestALongRecordingGivesNoExclusionToAnotherDip` and `fleet.TestTheFirstPartOfARecordingIsRefusedForWhatLiesInALaterOne` fail without the fix.
- **Run again.** On real processes the recording is refused, and the exclusion stays with its dip.
- **Cost.** `PUT meter` and its command have two new fields. The operator thins out such a recording, or redoes its exclusions by hand. One that is made between two parts stops the rest, and the command must be repeated.
- **Attacked.** On real processes the first case was refused, with nothing changed. Since the third fix of B28 a short recording is refused too, so thinning one out no longer helps.
