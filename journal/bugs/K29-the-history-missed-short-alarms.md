# K29: the history of alarms missed short ones

Fixed. One look is enough for an alarm of any severity. A node that is not the leader commits each alarm that it showed to a user with no number, once that has ended, and the log takes it unless it has the same from about that time.
The tests are `apiserver.TestAnAlarmThatWasShownIsInTheHistory` and `alarm.TestAnAlarmThatAnotherNodeShowedIsRecordedOnce`. A node that dies within about 14 s of showing one takes it along.

**What cannot be known.** A warning is worked out from all the shards' and nodes' answers at a look, and exists nowhere in between. Two clusters that differ only between two looks give the same answers, however often they are asked.
So the command, the console and the API say that such an alarm may be missing (`cli.TestTheHistoryOfAlarmsSaysWhatItCanMiss`).

The rest of this page is from when only critical alarms had been mended.

- **Found by** reading the documents.
- **Symptom.** The contract was short at one of the leader's looks, and the history had no alarm. The guide allows that for one of under 8 s.
- **Cause.** A warning must be seen at two looks, which are 4 s apart.
- **What was tried.** One look was made enough for a critical alarm, and the test passed. That adds entries to the fleet group's log, and so changes the timing of drawn schedules.
  `TestSellingSchedules/9` then failed in 2 runs of 13, where it had passed 28 of 28: the north was 2 to 4 kW short for 6 s, just after its second dip. `scripts/replay TestSellingSchedules/9 3` shows that at a4bc42b7.
  Without the fix it later failed the same way under order 22, in one of 15 more runs. It has since been traced to the test's rerating of loads that are responding ([V1380](V1380-rerated-loads-leave-a-region-short-after-a-dip.md)), so that fix did not cause it.
- **Test.** `alarm.TestACriticalAlarmThatOneLookFoundIsInTheHistory`.
