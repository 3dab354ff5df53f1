# B416 = H430: a timed response is mostly unpaid if the meter just misses its trigger

Fixed.

- **Found by** a tester of the books, and one of homes and their connectors.
- **Symptom.** A dip of 4 s reached 49.703 Hz under `nordic-ffr`. A home whose sensor read 4 mHz low answered for its 30 s, as it must. Its report had 137,688 J, and its record 30,080 J, with no caveat. A whole fleet was settled at 30%, with a pay factor of 0.
- **Cause.** `Watches.stays` makes an event timed only if the meter reaches the trigger. `Revision.Limit` cut each record to its rating for that event's spell, which knew nothing of timed responses. A near miss late in a timed event was cut too, by 13%. The checker excused both, as activations that had outlasted their event.
- **Fix.** The event stays the meter's, and the spell follows the homes. `Watches.timedUntil` finds the last moment at which a working sensor can have begun a timed response: within 25 mHz of the trigger, or in a silence beside a low sample. `Meter.spellOn` looks for the release only after that response. Placing allows for such a report's length, and later events are linked to the spell. The test over the presets then found that its way back was not ended at the next event, so `Neighbours` reaches as far. A statement with `missing` records does not close unasked while those responses may run. Any record that is still cut says `capped`.
- **Not chosen.** A margin on the event itself would keep it open for half an hour, and merge later dips into it, when the buyer's meter asked for nothing.
- **Tests.** `settlement/timed_test.go`, `TestARecordThatIsCutSaysSo` and `fleet.TestAStatementDoesNotCloseUnaskedWhileMissingHomesMayStillRespond`. `virtual.TestEveryPresetIsSettledForWhatItsHomesGave` plays six awkward dips under every pair of presets. Without the fix it settles 48% of a near miss.
- **Cost.** A liar can claim its rating for a timed product's endurance after a dip to within 25 mHz of the trigger, as it could at the trigger. The trace is kept for that time too. The pay factor is [the score's](B412-a-slow-fall-pays-nothing.md) business.
- **Attacked.** On real nodes, with liars in a chain of near misses: see [B842](B842-overlapping-reports-earned-a-time-twice.md).
