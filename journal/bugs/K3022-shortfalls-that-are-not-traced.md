# K3022, K3025, K3026, V3001, V3002, K3024: shortfalls that are not traced

- **Status.** Open
- **Found by** the outside check of the promises, and sweeps of new seeds, on 0.3.0. Any change of code redraws a seed's run.
- **Symptom.** Each was reported truly.
  - K3022: after a turn to a smaller share of `nordic-fcr-d-up-static` and a dip, a region stayed at 93% for 67 s (trial `products`, seed 690807959).
  - K3025: the shared batteries' week fell to 91% in `day1-12`, `day2-04` and `day2-08`. A region of 220 homes stayed near 87% in `busy-slow-node`, seed 249819.
  - K3026: in the trial `standby`, seed 159737531, one region was short for 74 to 80 s, and another fell to 31%.
  - V3001: in `TestProductSchedules/8100025` a region was at 70% for 0.8 s as it turned, with 8% of packets lost.
  - V3002: in `TestHandOverSchedules/8100015` a region whose homes had rebooted in a dip lacked 6.5 kW for 0.16 s.
  - K3024 is [V3007](V3007-schedules-that-still-fail.md).
- **Cause.** Not known. K3022 outlasted [the known cause](../tolerance.md) by 26 s, and did not grow into room that was free.
- **Proposed fix.** Trace each, and keep it as a marked schedule.
- **Test.** None shows these yet.
