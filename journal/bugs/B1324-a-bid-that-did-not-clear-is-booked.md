# B1324: a bid that did not clear is booked

Fixed.

- **Found by** a tester of the clients and connectors, on real processes, at 1a9a2174. It breaks line 99.
- **Symptom.** A row with `no` under `cleared`, or `FALSE` under `sold`, was booked for its 0.5 MW. The column was listed as ignored. Headed `accepted`, it was refused, as the guide says of any status.
- **Cause.** In `cli/results.go`, `tellingHeading` lacks those words, and `tellingCell` has neither `no` nor `false`.
- **Fix.** More headings count as a status. Under any heading, a cell that says that the bid was lost is refused beside a volume over 0. So is a `no`, except under a remark, a country or the like.
- **Test.** Rows of `cli.TestEachCellOfAResultIsUsedOrRefused`, which failed before. The first case is now refused, and its control books as before.
- **Cost.** A harmless column of `no` or `false` must be removed. This is still a list of words, so a status in other words is listed as ignored, and the row is booked.
- **Attacked.** Its script passes. On real nodes `Not won` and `Failed` in a column `Bid` were still booked, and are now refused. No list of words can be whole. `yes` under `Cleared`, and `no` under any heading such as `Linked`, are refused though sound.
