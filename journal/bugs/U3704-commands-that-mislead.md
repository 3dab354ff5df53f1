# U3704, U3707: `telemetry export` takes a date as UTC, and `pay --device` gives a false reason

- **Status.** Open
- **Found by** a pilot, on real nodes of 0.3.0.
- **Symptom.** U3704: in a market that is not on UTC, give `telemetry export` and `quarters log` the same date. Their periods differ by the zone's offset at each end. U3707: exclude a home from an event, and run `pay --device` for it. It says that no offer of it is recorded.
- **Cause.** `cli/telemetry.go` never calls `toMarket`. `cli/earnings.go` has one reason for every empty answer.
- **Proposed fix.** Take the market's day, and say that the home was excluded.
- **Test.** None shows these yet.
