# K3007: a cluster whose clock is 4 s out unplaces every tally

- **Status.** Open
- **Found by** a review of the journal.
- **Symptom.** Set the nodes' clocks 5 s from the meter's, and sell FCR-N. Every record says `unplaced`. The tallies are still paid, at their likeliest time.
- **Cause.** Homes cut their tallies at the quarter-hours of the cluster's clock.
- **Proposed fix.** Give homes the meter's time.
- **Test.** Marked as expected to fail: `quarters.TestAClusterWhoseClockIsSecondsOutPlacesItsTallies`.
