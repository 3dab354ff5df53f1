# L3551, K3003: rare records are wrong, for no known reason

- **Status.** Open
- **Found by** runs at full size, and drawn tests, on 0.3.0. Neither was played again since the fixes of [L3550](L3550-a-rest-at-the-release-unplaces-the-next-dip.md) and [K3002](K3002-two-commands-of-the-same-draw.md), which may cover them.
- **Symptom.** L3551: in `busy-change`, one record of seven million was `unplaced` with no report in doubt. K3003: one of 30,000 drawn responses of a battery was credited 4,126 J for 3,930, with no FCR-N. `TestFCRNIsFollowedThroughAMeasuredWeek` had 38 J for 16.
- **Cause.** Not traced.
- **Proposed fix.** Play them again, and trace what is left.
- **Test.** None shows these yet.
