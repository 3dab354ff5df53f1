# V1671: a short response is offered for a longer plan

The wrong report is fixed, for agents that are upgraded. The shortfall that is left is forced, and is reported.

- **Found by** `TestProductSchedules/5300008`, under order 1, at 2df48f50 and at c7b063a7.
- **Symptom.** The north was 530 W further under 97% than one device, from 55.4 to 68.4 s, and was reported at 102%. Promise 2 held.
- **Cause.** The north turned from `nordic-ffr` to `nordic-fcr-d-up-static` while its responses of 30 s were running. Two cars, of 11 kW together, took the longer plan, and could not have kept it up.
  A responding device goes on offering its response's watts while it can give them for 15 s more. So they offered those for the longer plan too, until their activations ended.
- **Fix.** A device whose plan has a longer sustain time than its response offers only what it could keep up, as any other does. Rule 14 of the protocol says so, and the JavaScript device follows it. The cars now say so at their next reading, and the north is reported at 86%.
- **Test.** `device.TestARunningResponseIsNotOfferedForALongerPlanThatItCouldNotKeepUp`, and one of the JavaScript device's.
- **Then** the schedule was still 2.5 kW too short for 0.14 s. The cars' loads hold their room until they are back, so only the 2.6 kW between the plans and the limit of full pay could replace them, and that was granted only once they had dropped out.
  A shard that turns to a longer product while responses run now fills that room first. Alone, that passed under two orders of three. In the third a battery had been cut, since the steps had yet to spread under the line, and was not asked back for 3.5 s. It now is. The schedule is kept.
- **Not built.** The planner could refuse the longer plan by a home's `stamina`. The car's room would be no freer for that, so the same gap would open half a second sooner.
- **What is left** is the part of the share that such loads hold until they are back. Promise 5 forces that.
