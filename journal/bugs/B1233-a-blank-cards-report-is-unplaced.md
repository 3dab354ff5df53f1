# B1233: a blank card's report is unplaced

Open. No fix has been tried.

- **Found by** a tester of promises, once, in [the trial `rescue`](../promise-check/README.md#the-run-at-03685603) with seed 211319565. It broke line 23.
- **Symptom.** A home lost its state, answered a dip while cut off, and restarted before it reported. Its record said `unplaced`, with no energy.
- **Cause,** by reading only. It is probably the cost of [H721](H721-a-card-put-back-is-paid-in-another-event.md)'s fix, 42d48bbd: an undated report from a blank card gets no help from the boots before it. That trial held before the fix.
- **A lead.** The fix treats a blank card like an old copy. But a blank card cannot hold a report from before it was blank.
- **Test.** None but that trial.
