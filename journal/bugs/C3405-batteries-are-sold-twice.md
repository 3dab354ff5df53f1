# C3405, C3408, K3012, K3015, W3908: the same batteries can be sold twice

- **Status.** Open
- **Found by** testers of the reserve and the console on real nodes of 0.3.0, each at least twice, and a review of the journal.
- **Symptom.** Each shortfall is reported.
  - C3405: book 45 kW of FCR-N, which leaves 28 kW for dips. At once, or while the region is disarmed, book 85 kW of FCR-D. It is accepted with no `--oversell`, and 34 kW are armed.
  - C3408: with `--oversell`, let both sales begin together. FCR-N is whole and FCR-D is not, though dips should come first.
  - K3012: the clusters for dips and for rises each book the same batteries, one for FCR-N and one for FCR-D down.
  - K3015: with stores of 6.4 kWh, four of five pieces of the measured week held 36 to 93% of a sale that was just over what may be booked.
  - W3908: the console's preview of a sale that crowds FCR-N is clean, and the refusal then gives two figures that look the same.
- **Cause.** `reserve.crowdingIn` and `leftForDips` take the offers to lack the sold FCR-N already. `continuous.roomWanted` keeps room from a minute before, while the share for dips is still 0, and never cuts it under 101% of the sale. The clusters do not know each other's sales.
- **Proposed fix.** Go by the room that homes now keep. Count the coming share for dips, and cut rooms while dips are short. Have homes tell each cluster of the other's coming sale. Preview by the rule that refuses.
- **Test.** Marked as expected to fail: `reserve.TestDipsCannotBeSoldFromBatteriesThatWereJustSoldForFCRN` (C3405). None shows C3408, K3012, K3015 or W3908 yet.
