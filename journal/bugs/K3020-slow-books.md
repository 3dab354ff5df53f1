# K3020, U3710, L3558: the books are slow to read

- **Status.** Open
- **Found by** a pilot and runs at full size on 0.3.0, and the benchmark `Money`.
- **Symptom.**
  - U3710: `quarters records` for a month takes 46 to 62 s, even for no rows. An hour takes 0.4 s.
  - K3020: one home's earnings with FCR-N take up to 2.7 s, against a target of 0.2. Each booking also logs every block again.
  - L3558: settling a million homes' seven dips with a change of contract took 136 s, against 60. A node peaked at 2.5 GB after a blackout, against 2.
- **Cause.** The API asks the shards once for each quarter-hour, even one from before the cluster or still to come. FCR-N's totals are not filed. L3558 is not traced.
- **Proposed fix.** Ask for a span at once, file the totals, and log only what a booking changes.
- **Test.** None shows these yet.
