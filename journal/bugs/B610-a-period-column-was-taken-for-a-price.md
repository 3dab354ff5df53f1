# B610: a column headed Period was taken for a price

Fixed.

- **Found by** a tester of the fix to [H411](H411-a-position-was-ignored.md), on real processes.
- **Symptom.** `prearm contract book` ignored columns headed `Period`, `Period end`, `Sluttid` and `Product ID`. It booked an hour where 15 minutes or four hours were won, and `static` for `nordic-ffr`. It did list each column as ignored.
- **Cause.** Prices and references were let through before any other check. A price was any heading that began with `per`, and a reference any that ended in `id`.
- **Fix.** A price is per some watts. A reference is refused if it is to a product, a direction or a period, or is a Scandinavian word for a time.
- **Test.** `cli.TestEachCellOfAResultIsUsedOrRefused`.
- **What lost.** Judging a reference by its cell, as other columns are judged. An auction's id often begins with its product's name.
