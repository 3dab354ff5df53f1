# A swap finished while a loan of the earlier product was in use

- **Status.** Fixed.
- **Found by** reading, and then shown in virtual time.
- **Symptom.** The east was cut off, and lent its static share to the north, whose responses then held the loan. The east and the south swapped products. The fleet's static plans in force came to 108% of their contract (promise 5).
- **Cause.** Each step of a swap allowed for the loan, but the last did not. Once the east's new share was as large as what it had lent, it counted as shrunk, and the south was ordered all of its static.
- **Fix.** A change is not finished while a loan is outstanding between regions that sell different products.
- **Test.** `virtual.TestASwapWaitsForWhatWasLentUnderTheEarlierProduct`.
