# C406: a smaller block was accepted while long plans were out

Fixed.

- **Found by** a tester of the reserve, on real processes.
- **Symptom.** The standing share was 0, and a block of 300 kW was running. The lease went from 120 s to 12 s, and a row of 50 kW was accepted. Half of the homes were cut off, and four leases later a dip got 282% of it.
- **Cause.** A block counted as smaller only if it was under the standing share, under what was recorded for its time, and under the plans in force. Only the last matters to a home that is cut off.
  So to cancel the block first, or to stand the region down, also let it through. No block's end was looked at, and the preview made no such check.
- **Fix.** `Config.CheckInTime` takes each region and period whose booking changes, and refuses it if the plans in force may give more. That includes a block that would end earlier. The preview calls it too.
- **What lost.** To refuse the cancellation of a running block as well. A thief may lengthen the lease and book a block, and the operator must be able to end that at once. It counts as a change of the standing contract, which may take until `long_plans_end`.
- **Test.** `fleet.TestABlockIsJudgedByTheLongPlansThatAreOut`.
- **Cost.** More blocks are refused, for up to one old lease after it is shortened.
