# After 16,384 changes of leader, closed statements lost their eras

- **Status.** Mended.
- **Found by** the review of 4872d94, by reading.
- **Symptom.** In a test of the timeline, a timestamp that had been dated exactly could not be dated at all after 20,000 more changes of leader. A closed revision is made again from those dates. By reading, a device that was revoked in a forgotten era would also have had a record in every later statement.
- **Cause.** A timeline kept its last 16,384 eras. That is ten years of ordinary failovers, but only hours of a leader that flaps.
- **Fix.** A timeline forgets nothing, as the audit log and the roster do not. Retention cannot say which eras are spent, since enrolments and revocations are dated by them for good.
- **Test.** `timeline.TestManyChangesOfLeaderLoseNoEra`, which failed before. No cluster was taken through that many changes.
- **Cost.** A group's snapshot, and each read of a shard for a statement, grows by about 35 bytes with each change of leader, with no fixed bound: 1.5 MB for a whole day of one every 2 s. A new era's id is checked against all the others.
- **Attacked.** Only by reading, which found nothing.
