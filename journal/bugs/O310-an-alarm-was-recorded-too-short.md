# O310: an alarm was recorded as shorter than its trouble

- **Status.** Fixed.
- **Found by** a plain `go test ./...` on two cores. `apiserver.TestTheLossOfTheQuorumIsAnAlarmAndIsRecordedAfterwards` stops three nodes for 30 s, and the history had 24 s.
  Of its first 120 orders of goroutines, only 113 failed.
- **Cause.** A node looks every 4 s. An alarm began at the first look that had the warning, and ended at the last that had it. So both ends erred inwards, by up to 8 s together.
- **Fix.** It ends at the first look that lacks the warning. If the node did not look again within 10 s, it still ends at the last sighting.
- **Test.** That one, unchanged, passes under orders 1 to 300. `alarm.TestAnAlarmEndsAtTheFirstLookThatMissesItsWarning` has the rule.
- **Cost.** An end may be up to 4 s late, as a beginning may.
