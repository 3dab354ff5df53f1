# V1381: a new region of unsteady loads is short for a moment

Open. No fix has been tried.

- **Found by** `TestStaircaseSchedules/product/17`, under order 1.
- **Symptom.** The north sold 63 kW of `nordic-ffr`, and had few batteries. At 1.28 s, before any dip, it was 1,035 W further under 97% than the check allows, for 70 ms.
- **Cause.** Not traced. Every load's draw is unsteady, so it may be of [V1192](V1192-unsteady-loads-under-droop-fill-late.md)'s kind.
- **Test.** That run has no mark. It failed with the fix to C1180 on top of a6d59626, and has passed since later commits changed its course. None of those was aimed at it.
