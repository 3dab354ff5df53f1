# A shallow step kept batteries off the line in a turn to droop

- **Status.** Fixed.
- **Found by** `virtual.TestTheContractChangesUnderARunningFleet`, under one order of six, once a change to the mesh had shifted its timing.
- **Symptom.** A region's share fell from 320 to 200 kW as it turned from the static product to droop. For about a second it could deliver only 88% of the new share. No promise broke.
- **Cause.** Switched loads are cut first when a share shrinks, so batteries held most of what was left. But the staircase was still sized for the loads' part of the *offers*, 110 kW, and a car of 7 kW took level 2.
  The ledger had room for that, since the batteries that had yet to turn were not on the line. When they came, the line was full, and each lost its static plan for a plan of no watts.
- **Fix.** While static plans remain, the staircase is sized for no more than the budget that the batteries' plans leave.
- **Tests.** `planner.TestAStepLeavesRoomOnTheLineForBatteriesThatHaveYetToTurn` fails without it. The first test is unchanged, and passes under orders 1 to 10. No second person has tried to break the fix.
- **A wrong guess.** We first thought that cuts in flight had overshot, since the ceiling falls only as they are acknowledged. A trace of the decisions showed the plans steady at the new share, until the line filled.
- **Not tried.** The same limit under steady droop, where `flatten` already moves a steep step down. And letting a battery that finds no room keep its old plan, which could outlast the lease that a change may take.
