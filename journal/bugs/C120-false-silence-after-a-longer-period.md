# C120: lengthening the check-in period raised a false `region_silent`

- **Status.** Mended.
- **Found by** a tester of the fix of C85, on real processes, at 0070ea2. It is in 605027b too.
- **Symptom.** With no fault, the period went from 2 s to 20 s. The critical warning `region_silent` showed from 15 to 17 s later.
- **Cause.** All homes learn of the longer period at about the same time, and none comes back for three quarters of it. That is just the time after which a shard is silent.
- **Fix.** After a lengthening, a shard is not silent until one whole new period after it last heard its homes. That does not count from the change, so changes do not add up ([C85](C85-changes-of-period-hid-silence.md)).
- **Test.** `shard.TestALongerCheckInPeriodRaisesNoSilence` fails without it.
- **Run again.** The same script on real processes showed no such warning.
- **Cost.** A cut at such a change is noticed after the new period, not three quarters of it.
- **Attacked.** Only by its author, who ran C85's changes back and forth again on real processes.
- **Attacked again.** By a second person, in a test: 105 mixes of two changes of period, 1 to 31 s apart, with 3, 20 and 150 homes. None raised a silence.
