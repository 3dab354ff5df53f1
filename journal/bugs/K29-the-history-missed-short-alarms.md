# K29: the history of alarms missed short ones

Fixed for critical alarms: one look is enough. One that falls between two looks, and a lesser one of under 8 s, can still be left out, as the guide says. The fix was undone once, and has been landed again unchanged.

- **Found by** reading the documents.
- **Symptom.** The contract was short at one of the leader's looks, and the history had no alarm. The guide allows that for one of under 8 s.
- **Cause.** A warning must be seen at two looks, which are 4 s apart.
- **What was tried.** One look was made enough for a critical alarm, and the test passed. That adds entries to the fleet group's log, and so changes the timing of drawn schedules.
  `TestSellingSchedules/9` then failed in 2 runs of 13, where it had passed 28 of 28: the north was 2 to 4 kW short for 6 s, just after its second dip. `scripts/replay TestSellingSchedules/9 3` shows that at a4bc42b7.
  Without the fix it later failed the same way under order 22, in one of 15 more runs. It has since been traced to the test's rerating of loads that are responding ([V1380](V1380-rerated-loads-leave-a-region-short-after-a-dip.md)), so that fix did not cause it.
- **Test.** `alarm.TestACriticalAlarmThatOneLookFoundIsInTheHistory`.
