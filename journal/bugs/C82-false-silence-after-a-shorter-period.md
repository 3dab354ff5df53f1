# C82: shortening the check-in period raised a false `region_silent`

- **Status.** Mended.
- **Found by** a tester of the fix of C80, from a lead, on real processes, at e76cecf.
- **Symptom.** With no fault, the period went from 20 s to 2 s. The critical warning `region_silent` showed for 3 s. Lengthening it from 2 s to 30 s raised none.
- **Cause.** A shard judged silence by the new period at once, though each home learns of it only when it next checks in.
- **Fix.** As the period is shortened, the moment at which the shard would be silent stays where it was. A shard that is silent stays so.
- **Test.** `shard.TestAShorterCheckInPeriodNeitherRaisesNorHidesSilence` fails without it.
- **Run again.** The same script on real processes showed no such warning.
- **Cost.** A cut just after such a change is noticed within the old period, not the new.
- **Attacked.** On real processes, changes back and forth added up to hide silence: [C85](C85-changes-of-period-hid-silence.md). After one change from 20 s to 2 s, a cut was noticed in 14 s.
