# A dip whose start had been taken was moved, and stated twice

- **Status.** Mended. The fix of [B150](B150-kept-dip-just-after-the-cut.md) caused it.
- **Found by** a tester of that fix, in virtual time. It was not played on real processes.
- **Symptom.** A meter was cut off a second into a dip of 10 s, and its last answers were lost. A spare that was 20 s fast began after the dip. There were two events, of 12 s and 10 s.
- **Cause.** A post that began in calm was taken to hold a dip that began after the cut. But with answers lost, it begins before what the cluster already has.
- **Fix.** A dip that began before the end of the earlier run stays where it is, as it did before B150.
- **Test.** `refmeter.TestADipWhoseStartWasTakenWithNoAnswerIsOneEventBesideAFastSpare` fails without it.
- **Run again.** Of 600 mixes in virtual time, seven became right, and none that was right became wrong. The 94 kept clock and reboot schedules pass in order 1.
- **Cost.** In 28 others a spare stepped its clock, and the events are wrong either way. 27 had an event too many. They now lack a dip or more instead, just as before B150: see [B161](B161-two-dips-beside-a-wrong-spare.md).
- **Attacked.** By reading, and by comparing the saved results of the 600 mixes before and after it. None that was right became wrong, and nothing was found. Not on real processes.
