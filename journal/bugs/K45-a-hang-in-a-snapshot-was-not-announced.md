# K45: a hang in a snapshot was not announced

Fixed.

- **Found by** reading the journal.
- **Symptom.** With a hang planted in the machine's snapshot, a group saved nothing for minutes. Its seats said that they were copying the log, or nothing.
- **Cause.** Entries and writes were timed, and snapshots were not.
- **Fix.** A snapshot, or the hashing of one, that has taken 30 s of ticks marks its seat as `hung`. That raises the alarm `seat_hung`, which is critical if the seat leads.
- **Tests.** `multiraft.TestAHangInASnapshotIsAnnounced` and `health.TestAHungSeatIsAnAlarmAndACriticalOneIfItLeads`.
- **Cost.** One more field in a seat's status. The seat does not resign, so the remedy is still to restart its node.
