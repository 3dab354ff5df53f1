# H3108, P3603, P3611, P3612, P3613, D3808, H3109, K3030: the optimiser's link loses schedules, or follows old ones

- **Status.** Open
- **Found by** three testers, with real agents of 0.3.0 and Mosquitto. K3030 is from the journal.
- **Symptom.**
  - H3109: cancel with `DELETE /schedule` while the broker retains an older schedule. After a restart the agent follows that one.
  - K3030: a broker's old schedule replaces a newer one that has the same `issued`.
  - P3613: a retained schedule that arrives while the box's clock is behind is refused, and never looked at again.
  - D3808: after one refused subscription, the agent never asks again.
  - H3108 and P3603: cut the box's power for 15 s. The old connection's will then sets the status to `offline` for 22 to 31 s, while the agent runs.
  - P3611 and P3612: a broker that wants a client id refuses the agent with "reason: 128". One that has only MQTT 3.1.1 gives "EOF".
- **Cause.** `Desk.write` skips a cancel if no schedule is on disk, and so loses its `issued`. `Desk.Take` accepts a tie, and drops what is early. `Link` subscribes once, gives no client id, and shows its library's errors as they are.
- **Proposed fix.** Write every cancel, refuse a tie, keep an early schedule waiting, subscribe at each tick, use the device's id as the client's, and name the broker's lack.
- **Test.** Marked as expected to fail: `optimiser.TestALinkGivesItsBrokerAClientID` (P3611), `optimiser.TestAScheduleThatCameWhileTheClockWasBehindIsFollowedLater` (P3613), `optimiser.TestACancelOutlastsARestartThoughNoScheduleWasOnDisk` (H3109), `optimiser.TestABrokersOldScheduleDoesNotReplaceOneOfTheSameSecond` (K3030). None shows H3108, P3603, P3612 or D3808 yet.
