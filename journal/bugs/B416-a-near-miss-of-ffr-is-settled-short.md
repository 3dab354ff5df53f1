# B416 = H430: a timed response is mostly unpaid if the meter just misses its trigger

Open. No time yet.

- **Found by** a tester of the books, and one of homes and their connectors.
- **Symptom.** A dip of 4 s reached 49.703 Hz under `nordic-ffr`. A home whose sensor read 4 mHz low answered for its 30 s, as it must. Its report had 137,688 J, and its record 30,080 J, with no caveat. A whole fleet was settled at 30%, with a pay factor of 0.
- **Cause,** as read. `Watches.stays` makes an event timed only if the meter reaches `TimedAt`, with no margin for the homes' sensors. `Spell.Longest` and `Revision.Limit` then cut each record to its rating for the short event.
- **Test.** `settlement.TestATimedResponseIsSettledWholeThoughTheMeterJustMissedItsTrigger` is expected to fail.
