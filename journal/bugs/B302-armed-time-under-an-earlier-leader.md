# Armed time under an earlier leader stayed on the wrong day

Said, since it cannot be known. With no live meter, armed time and contracts from before a reboot of all the nodes stay on the wrong day.
Each half hour's `clock` says `wall`, and `prearm availability` gives the remedy (`apiserver.TestArmedTimeFromBeforeEveryNodeRebootedSaysWhichClockItTrusted`).

- **The first case.** Fixed for shards. What is left is given last.
- **Found by** the audit, in `apiserver.TestArmedTimeMovesToItsTrueHalfHourWhenTheClocksAreSet`. At 997026c2 it fails under 5 of orders 1 to 24.
- **Symptom.** There is no live meter, the operator has said to trust the wall clocks, and all five are a day slow. Once they are set, about 2 s of armed time is still on the day before.
- **Cause.** A shard's leader sees its own clock being set, and the time since it began to lead is moved. In those orders one shard changed its leader 9 s after the start. Nothing shows that the earlier leader's clock was wrong too.
- **Not chosen.** Carrying the correction back wherever the wall clock ran on smoothly from one leader to the next. A machine with no battery for its clock resumes from the time at which it stopped, so one long outage would then move all of the history.
- **Fix.** The ledger can tell that outage from a failover: each entry has the leader's readings of the other nodes' monotonic clocks, [for leases](../lease-arithmetic.md). If the new leader's is among them, its machine stayed up, and the time between the two leaders is bounded.
  The era records that, and any step of the wall clocks in between. A correction passes back over such a change, unless the clocks could have drifted by as much since. So a month's drift of 40 s does not move the month.
- **Tests.** `apiserver.TestArmedTimeUnderEarlierLeadersMovesToo` restarts each node in turn. It left 753 W of a mean of 1,163 W on the wrong day, and now leaves none under 12 orders. The first test passes under all 24.
  Four cases of `timeline.TestSettingTheWallClocksCorrectsEarlierLeadersOnlyAsFarAsIsProved` failed before. One we had not known of: clocks that leapt under one leader and were set back under the next left the time before the leap a day out.
- **Cost.** Two bytes an era. While trusted clocks have leapt wrongly, more of the history moves with them, until they are set back.
- **Second fix.** A contract's date was corrected only under the fleet group's present leader. That group's commands now carry the other nodes' readings too, at about 200 bytes each.
  `apiserver.TestAContractOfAnEarlierLeaderMovesWhenTheClocksAreSet` failed before. The new leader's machine must have been up at the group's last command.
- **What is left, with proof.** Nothing connects the two sides of a reboot of all the nodes. Clocks that were a day slow throughout, and clocks that were right and then stood for a day without power, write the same log.
  In the first the earlier time must move, and in the second it must not: `timeline.TestSettingTheWallClocksCorrectsEarlierLeadersOnlyAsFarAsIsProved` demands that. Only the operator knows which, and says so with `prearm clock link`. A live meter avoids it.
- **Not built.** To leave such time out of availability. One power cut that the clocks stood through would then take away every earlier month's capacity pay, though its dates were right.
- **Attacked** after the last fix, by another, by reading only. Nothing was found.
