# B741: a fleet with two products cannot declare what it sold

Open. It still shows at 98785e8f.

- **Found by** a tester of the operator's tools, on real processes, at d134ffbf.
- **Symptom.** Two regions sold `static` and `droop`, and both had a pay factor of 1 in a dip after the backup. After the restore its statement closed only with a declaration. Either product then gave both regions a factor of 0, and `static` also cut the droop region's `held_wh` from 1,282 to 453.
- **Cause.** A `fleet.Declaration` has one product and one total, so `Revision.parts` scores the fleet as one.
- **Test.** None yet.
