# One home's parts added its rating many times

- **Status.** Mended.
- **Found by** the review of 4872d94.
- **Symptom.** One home of 10 kW added megawatts to the fleet's power, which zeroed the event's pay.
- **Cause.** Each part of a long report counts its times from the crossing, and nothing made one part follow the last.
- **Fix.** When parts are joined, no point may come before the one in front of it.
- **Tests.** `apiserver.TestOneHomesPartsAddNoMoreThanItsRatingToTheFleetsPower`, which failed before.
- **Run again.** That test is the review's case.
- **Cost.** None.
- **Attacked.** By reading how times are decoded, joined and summed, and by the review's two tests. Nothing was found. It was not tried on real processes.
