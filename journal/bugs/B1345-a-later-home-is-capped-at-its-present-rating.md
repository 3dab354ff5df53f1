# B1345: a home that is enrolled again is capped at its present rating

Open. No fix has been tried.

- **Found by** a tester of the operator's tools, on five real nodes at 1a9a2174, in two runs of two.
- **Symptom.** After a backup, 30 homes were enrolled and answered a dip, and their ratings were then lowered. After the restore each was enrolled with `--held` and "its present rating", as the guide says.
  The statement had 445 kJ of 564, with 15 records `capped` and a pay factor of 0, and it closed with no question. 21 honest homes were named as suspects. With their first ratings, lowered again afterwards, all was right.
- **Cause.** `sortIntoShards` takes the row's rating for the highest that the home has had. The held credential states the first, but only its fallback is used.
- **Test.** None in this tree.
