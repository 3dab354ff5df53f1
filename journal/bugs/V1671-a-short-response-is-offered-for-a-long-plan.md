# V1671: a short response is offered for a longer plan

The wrong report is fixed, for agents that are upgraded. A brief shortfall is left, and is reported.

- **Found by** `TestProductSchedules/5300008`, under order 1, at 2df48f50 and at c7b063a7.
- **Symptom.** The north was 530 W further under 97% than one device, from 55.4 to 68.4 s, and was reported at 102%. Promise 2 held.
- **Cause.** The north turned from `nordic-ffr` to `nordic-fcr-d-up-static` while its responses of 30 s were running. Two cars, of 11 kW together, took the longer plan, and could not have kept it up.
  A responding device goes on offering its response's watts while it can give them for 15 s more. So they offered those for the longer plan too, until their activations ended.
- **Fix.** A device whose plan has a longer sustain time than its response offers only what it could keep up, as any other does. Rule 14 of the protocol says so, and the JavaScript device follows it. The cars now say so at their next reading, and the north is reported at 86%.
- **Test.** `device.TestARunningResponseIsNotOfferedForALongerPlanThatItCouldNotKeepUp`, and one of the JavaScript device's.
- **What is left.** With the fix, on c7b063a7 and under order 1, the schedule is 1,183 W too short from 55.40 to 55.46 s. The two cars drop out 1.5 s apart, their loads still hold their room, and a battery's larger plan comes 70 ms after the second.
  It is not kept, since it still fails. The planner could avoid this by granting a longer plan only as far as a home's `stamina` allows. That was not tried.
