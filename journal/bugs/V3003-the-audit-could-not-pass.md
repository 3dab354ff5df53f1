# V3003: the audit could not pass, since a kept schedule did not load

- **Status.** Mended
- **Found by** an auditor of the tests.
- **Symptom.** FCR-N's schedule 18 was refused with "the checker cannot follow a liar to another region". Only `scripts/audit` played it, so nobody saw.
- **Cause.** FCR-N's schedules draw liars and moves together. A drawn schedule is not validated, and a file is.
- **Fix.** The checker counts a liar's rating in each region that it has been in, and the refusal is gone. The schedule is as it was. It and the sixteen others that had been left to the audit are in CI again.
- **A second cause.** The audit's sweep gave new seeds to the staircases, which failed each one that sells no `droop`. Such a seed is now skipped in a sweep.
- **Test.** `TestEveryKeptScheduleLoads`, in the quick run, and the incident `liars-move`.
- **Cost.** Seventeen schedules under three orders take about 1,500 s of processor. A liar that has moved counts twice in the fleet's sums.
- **Not shown.** The whole audit has not been run since. About one new seed in 130 still shows an open shortfall, and fails its sweep.
- **Not taken.** Leaving the liars out of the file would have changed the schedule, and the next such draw would have failed in the same way.
