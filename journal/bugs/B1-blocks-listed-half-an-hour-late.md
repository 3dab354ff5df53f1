# A block's share was listed half an hour late

- **Status.** Mended.
- **Found by.** The review of 4872d94.
- **Symptom.** `availability`, from which capacity is paid, listed half hours that were sold at 30 and 20 kW as 20 and 30 kW. A dip in a block that began late was scored against 1,101 W, where 600 W were sold.
- **Cause.** A sale was dated by the entry that began its change. That is always after the block's start, by which the half hour is looked up.
- **Fix.** The books record each schedule as it is set: its standing contract, and its blocks with the times that they name (`fleet/sales.go`). A block counts from its start, or from its booking if that is later, until its end or its cancellation. Nothing depends on when the fleet group acts on it.
- **Tests.** `apiserver.TestAvailabilityGivesEachHalfHourTheContractThatWasSoldForIt` and `TestAvailabilityGivesEachHalfHourTheShareOfItsOwnBlock`, `fleet.TestADipInABlockThatBeganLateIsScoredAgainstTheBlock` and `TestEachHalfHourHasWhatTheScheduleSoldForIt`. All four fail on the old code.
- **Run again.** The review's three cases pass, and so does its guard, `virtual.TestADipIsScoredAgainstTheContractThatTheShardsKeptTo`.
- **Cost.** The fleet group's snapshot changed, and keeps a record of each block that has begun. A restore does not know when a block that is new to its books was booked, and counts it from its start. A block that [the fleet could not fill](C2-no-block-without-the-fleet-group.md) is scored as sold.
- **Attacked.** The review's three cases and its guard pass at 10da2df. On real processes a block began on the half hour while three of five nodes were dead. `availability` gave that half hour the block's share, and kept it through a change of the standing contract, the block's cancellation and a blackout. In another run a dip fell in a block that the fleet group missed altogether, and its statement named that block's contract.
