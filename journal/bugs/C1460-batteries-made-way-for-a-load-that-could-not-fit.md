# C1460: after a theft, batteries made way for a load that could not fit

Fixed.

- **Found by** the tester of [V1231](V1231-a-dip-holds-up-the-change-after-a-theft.md)'s fix, in the shard's simulated world. It was not shown on real processes, where nothing plays a thief. No release had it.
- **Symptom.** A car was still off under a thief's plan for 95% of its rating. The region of 75 kW fell from 102% to 96%, and stayed there. The car never took a share.
- **Cause.** Any share takes a load's whole rating in the ceiling, but its hidden power was only its plan's watts. Batteries gave way until the hidden power fitted, which left too little for the share.
- **Fix.** Batteries give way only for a load whose hidden power covers its rating (`Account.HiddenAndLeftOut`).
- **Test.** `shard.TestAfterATheftBatteriesMakeNoWayForALoadThatCannotFit` fails without the fix. With two such cars it passed before V1231's fix, and failed after it.
- **Cost.** For such a load the change of contract waits, as it did before V1231's fix. To count every switched load's hidden power at its rating might cure both. That was not tried.
