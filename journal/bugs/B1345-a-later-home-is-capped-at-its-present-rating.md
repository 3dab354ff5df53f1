# B1345: a home that is enrolled again is capped at its present rating

Fixed.

- **Found by** a tester of the operator's tools, on five real nodes at 1a9a2174, in two runs of two.
- **Symptom.** After a backup, 30 homes were enrolled and answered a dip, and their ratings were then lowered. After the restore each was enrolled with `--held` and "its present rating", as the guide says.
  The statement had 445 kJ of 564, with 15 records `capped` and a pay factor of 0, and it closed with no question. 21 honest homes were named as suspects. With their first ratings, lowered again afterwards, all was right.
- **Cause.** `sortIntoShards` takes the row's rating for the highest that the home has had. The held credential states the first, but only its fallback is used.
- **Fix.** With `--held`, a home is enrolled at the rating in its credential, if that is higher, and is at once rated as its row says. A raise after that credential must still be repeated.
- **Test.** `apiserver.TestAHomeThatIsEnrolledAgainKeepsItsCredentialsRatingAsItsHighest`. The tester's script passes.
- **Cost.** Such a row is refused by a cluster that is still in an earlier format: commit the upgrade first.
- **Attacked.** The control passes. By reading, a held rating gives a token nothing that a row could not.
