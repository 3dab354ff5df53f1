# B1704: a raise that is repeated after a restore gets a second lease of grace

Fixed: such a statement is `assumed`, so it has no pay factor and cannot be closed until the time before it is declared.

- **Found by** [the plain sum](../plain-sum.md), seed 135.
- **Symptom.** A block raised a share from 3 to 6 kW, and a restore forgot it. It was booked again 22 s after its start, and a dip came 11 s later, under a lease of 30 s. The homes gave 2.9 kW. The statement had a pay factor of 1, where the truth was 0, and did not say that anything was assumed.
- **Cause.** The score allows the earlier sale for one lease after a change. It took the date of the repeat for that of the change, though the time before it was only assumed.
- **Fix.** `History.Terms` gives the source as assumed if it rests on such a change.
- **The rest.** If the contract that is set again equals the backup's, the ledger has no change, and a dip in the next lease was scored by that alone. A forgotten change just before the restore could have excused some of its error.
  The terms now note that plans from assumed time may have lasted into the event (`Terms.MayExcuse`). An earlier sale only widens the tolerance, so full pay stands. Any less is `assumed`, until that time is declared.
  We first doubted any dip whose prelude reached into that lease. The plain sum's seeds 1, 7 and 281 then failed, rightly: an earlier dip's responses can excuse only too much power, so only that is now doubted there.
  The lease is the one that the log has, since a declaration gives none.
- **Tests.** `sales.TestADipInTheLeaseAfterAForgottenChangeIsOnlyAssumed`, and `apiserver.TestAShortDipJustAfterARestoreHasNoPayFactorUntilTheSaleBeforeIsDeclared`.
