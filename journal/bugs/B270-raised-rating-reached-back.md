# B270: a raised rating reached back to earlier events

- **Status.** Fixed.
- **Symptom.** A home claimed more in an event than its rating could give, and its record was capped. Its rating was later doubled. Settling the event again made a new revision, which paid it twice as much.
- **Cause.** A revision took each rating as of its own cut of the log, and not as of the event.
- **Fix.** A raise has a date, and a statement leaves out those that surely came after its event. For a home that has moved, so it does the rating that it brought to a later shard.
  Where the clocks cannot say, the higher rating counts, since the lower could underpay an honest home. So it does for a raise in the week after a restore, which may repeat a forgotten one.
- **Test.** `apiserver.TestRerating`.
