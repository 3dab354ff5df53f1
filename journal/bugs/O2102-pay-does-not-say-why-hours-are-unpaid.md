# O2102: after a restore, `pay` did not say why hours were unpaid

Fixed. A tester of [the shared battery](../using-the-shared-battery.md) found the first two, and a tester of the back office the third.

| what was so | what `pay` said | what it says now |
|---|---|---|
| The contract had been set from a file with only the shares, which ends no forgotten time | Declare the sales. The next minute was then unknown again | First set the whole contract. The API has `contract_unset` |
| What homes held after the backup was forgotten, and earns nothing | Nothing, so the amount looked whole | The caveat `forgotten`, on the hour, the revenue and each home's earnings |
| A replayed move had not arrived, so settled events had no pay factor | `UNKNOWN`, and to settle the events | Which statements have no pay factor. The API has `unscored` |

An hour is `forgotten` only if a region is short in a sale that meets such a time. A loss in the fleet group alone forgets nothing that homes held, and usually gets no caveat.

The tests are `TestAMonthSaysWhatARestoreHasLeftUnpaid`, `TestAMonthNamesTheStatementsThatHaveNoPayFactor` and `TestPayAfterARestoreAsksForTheContractAndSaysWhatEarnsNothing`.
