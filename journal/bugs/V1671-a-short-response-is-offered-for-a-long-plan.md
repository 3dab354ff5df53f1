# V1671: a short response is offered for a longer plan

Open. The region is reported as whole while it is short.

- **Found by** `TestProductSchedules/5300008`, under order 1, at 2df48f50 and at c7b063a7.
- **Symptom.** The north was 530 W further under 97% than one device, from 55.4 to 68.4 s, and was reported at 102%. Promise 2 held.
- **Cause.** The north turned from `nordic-ffr` to `nordic-fcr-d-up-static` while its responses of 30 s were running. Two cars, of 11 kW together, took the longer plan, and could not have kept it up.
  A responding device goes on offering its response's watts while it can give them for 15 s more. So they offered those for the longer plan too, until their activations ended.
