# A slow power meter took a sound home off offer for good

- **Status.** Mended.
- **Found by** a tester of the second fix of [H57](H57-slowed-link-went-on-offering.md), which caused it.
- **Symptom.** Twelve heaters had power meters that measure once a second, and passed the probe within three tries. After three dips, six of their real agents offered nothing until someone should probe them. Four of those had been off 0.2 s after each crossing.
  So did one whose meter stalled once for 1.4 s. The control stayed on offer.
- **Cause.** A reading was taken to be as new as its read.
- **Fix.** A response is late only if two readings differ, both begun after its time was up and both under 90%. The second was then measured too late.
- **Test.** `agent.TestASlowPowerMeterDoesNotTakeSoundEquipmentOffOffer` fails without it.
- **Run again.** After three dips none of the thirteen is taken for late. A heater that took 1.5 s, with 8 W of noise, and one that ramped over 1.5 s, are still withdrawn.
- **Cost.** Late equipment whose reading stays just the same until it obeys, within 3 s, is no longer withdrawn, since a stalled meter gives the same readings. That is open again under H57.
  `TestEquipmentThatHasRespondedLateIsNoLongerOffered` had such a meter. Its meter now wobbles by a watt, and the old test, whole, is `TestLateEquipmentWhoseMeterShowsNoChangeIsNoLongerOffered`, which is expected to fail.
- **Not shown, by reading.** A meter that comes to pass on each of its measurements late is still taken for late equipment.
- **Attacked,** by another, by reading only. No harm to pay was seen, and the fix only withdraws fewer homes. A meter that gives each second's mean may still show two differing readings under 90% after the time is up, and so take sound equipment off offer.
- **Marked test.** `agent.TestALateMeterDoesNotTakeSoundEquipmentOffOffer` shows what is left.
