# U3703: after a restore, a corrected price put the hour's sale in doubt

- **Status.** Mended
- **Found by** a tester who played an aggregator.
- **Symptom.** With every step of a restore done, a running block was booked again with only another price. The hour's sale and pay became `UNKNOWN`.
- **Cause.** For a week after a restore, a changed block may repeat a change that was forgotten. `fleet.firstUnmatched` took another price for another sale.
- **Fix.** It compares only what is asked of homes, by `Block.AsksTheSameOf`.
- **Test.** `fleet.TestCorrectingABlocksPriceAfterARestorePutsNoSaleInDoubt`.
- **Cost.** If the correction does repeat a forgotten one, the block's past keeps the backup's price until it is declared, as after any booking.
