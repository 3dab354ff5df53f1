# K29: the history of alarms missed short ones

Partly fixed.

- **Found by** reading the documents.
- **Symptom.** The contract was short at one of the leader's looks, and the history had no alarm.
- **Cause.** A warning had to be seen at two looks, which are 4 s apart. So one of nearly 8 s could be left out.
- **Fix.** One look is enough for a critical alarm.
- **Test.** `alarm.TestACriticalAlarmThatOneLookFoundIsInTheHistory`.
- **Cost.** An election that a look happens to meet is now in the history.
- **What is left.** The history is sampled, as its guide says: an alarm can fall between two looks, and a lesser one needs two. Nothing was tried for that.
