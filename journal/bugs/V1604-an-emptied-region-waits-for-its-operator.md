# V1604: an emptied region is refilled late, since its operator waits for each move

Open. It is reported.

- **Found by** `TestEmptyingSchedules/2874773`, under about one order in three.
- **Symptom.** The added region had no reserve at 102 s, 61 s after its share began. It was whole at the end of the run.
- **Cause.** The simulated operator makes each move only when the last has ended. Its first three ended at 72, 77 and 106 s, and the third took every home out of the region. The move that refills it was not asked for before 106 s.
  A home moves only once its load is back, and one in fifty has a stuck sensor, which can respond for the sustain time. We did not trace which home held up the third move.
- **Not taken.** An operator that overlaps its moves would pass, but that changes the test's workload.
- **Test.** The schedule is kept, and marked.
