# R5701: small commands excuse a dead battery's failure of large ones

- **Status.** Mended. It came with the fix of [H5502](H5502-a-pause-at-zero-ends-the-offer-for-15-minutes.md), and brought back a corner of [H3102](H3100-commands-were-believed-and-not-readings.md).
- **Found by** a tester of that fix, on a real agent and cluster.
- **Symptom.** A battery gave nothing under six commands of 4 kW. Once its schedule had ended, 3,060 W were reported armed, and a dip got 0 W. It showed in 2 runs of 2, and not with the agent from before that fix.
- **Steps.** Share a 5 kW battery that has stopped discharging since its probe. Send it schedules of −200 W and −4,000 W in turn, every 2 s, and then delete the schedule.
  It stays off offer if one large command stands for 12 s, or if a schedule of 0 W follows.
- **Promise.** 1: a home gives what its curve owes. The agent had seen that this one could not.
- **Cause.** `follower.watch` makes no stall while a command of up to 5% of the rating is among the recent ones. If such commands come every few seconds, one always is. The stop remains, but is forgotten when the battery is handed back.
- **Fix.** The follower adds up the time for which the battery has stood short under larger commands, and excuses it only until that reaches `followTime`.
- **Test.** `agent.TestSmallCommandsExcuseNoFailureOfLargeOnes`.
- **Cost.** A battery that stands still for 3 s in all under such commands, and never moves further, offers nothing for 15 minutes.
