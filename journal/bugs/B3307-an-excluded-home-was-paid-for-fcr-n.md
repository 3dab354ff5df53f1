# B3307: an excluded home was paid for FCR-N

- **Status.** Mended
- **Found by** a tester of the books.
- **Symptom.** A home was excluded from an event because its meter was bypassed. It earned nothing for FCR-D in that hour, and all of its FCR-N.
- **Cause.** Only the query for dips was given the forfeits.
- **Fix.** Both are made from one query that has them.
- **Test.** `apiserver.TestAHomeThatIsExcludedFromAnEventEarnsNothingForFCRNInItsHour`.
- **Cost.** In past hours with an exclusion, that home's part of FCR-N goes to the others.
