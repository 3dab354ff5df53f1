# C1033: an FCR-D share could not grow while frequency rested under 49.95 Hz

Fixed.

- **Found by** a tester of the clients and connectors, on real processes, at 1b2866d4.
- **Symptom.** Frequency touched 49.89 Hz, and rested at 49.93 Hz. The share was raised from 4 to 8 kW, with 10 kW of idle batteries. Three leases later 4,040 W was armed, as was reported. A dip to 49.5 Hz got that much, and the pay factor was 0. After a rest at 49.97 Hz it got 8,160 W, and the factor was 1.
- **Cause.** That of [C1021](C1021-a-touch-of-49.9-hz-uses-up-fcr-d.md): the homes count as responding, at 0 W, and take no larger plan. The score asks for the new share after one lease.
- **Fix and tests.** Those of C1021. On real processes the dip now gets 8,160 W, and the pay factor is 1.
- **Attacked** with [C1030](C1030-an-expired-fcr-d-plan-answers-a-new-crossing.md). It held.
