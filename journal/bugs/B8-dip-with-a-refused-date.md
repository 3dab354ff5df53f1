# A dip whose times were refused stopped the meter, or was dropped

- **Status.** Mended.
- **Symptom.** A dip just after the meter's clock stepped back stopped all later posts. A dip before the clock was set was thrown away.
- **Cause.** The cluster refuses a dip at times that it already has, or in the future. The meter offered the same batch for ever, or forgot it once a later run was taken.
- **Fix.** A refused dip is dated again, by a later run of its boot or by the last that was taken: the steps between them are known. A dip from before a restart is dated through a node's clock that both boots read. One in a boot's first minute may be moved by up to a minute, past a boot that ran fast. Refused calm no longer holds back what follows it.
- **Tests.** `refmeter.TestEveryDipIsAnEventWhateverTheWallClockDoes`, `TestADipOfABootThatNeverHadTheRightTimeIsDatedByTheNext` and `TestCalmThatRepeatsDoesNotHoldBackLaterSamples`, which failed before.
- **Run again.** In both of the review's cases every dip is an event.
- **Cost.** A dip just after a step back is stated by the old clock, and so is as wrong in UTC as that was. While a boot's clock has never been right, its refused dip waits, and later samples wait behind it. If that boot ends and shares no node's clock with the next, nothing can date the dip.
