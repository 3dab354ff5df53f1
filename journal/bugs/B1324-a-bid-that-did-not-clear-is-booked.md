# B1324: a bid that did not clear is booked

Open.

- **Found by** a tester of the clients and connectors, on real processes, at 1a9a2174. It breaks line 99.
- **Symptom.** A row with `no` under `cleared`, or `FALSE` under `sold`, was booked for its 0.5 MW. The column was listed as ignored. Headed `accepted`, it was refused, as the guide says of any status.
- **Cause.** In `cli/results.go`, `tellingHeading` lacks those words, and `tellingCell` has neither `no` nor `false`.
