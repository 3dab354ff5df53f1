# A dip that the meter had kept was deleted if a spare had posted meanwhile

- **Status.** Mended. This is the second fix of [B100](B100-kept-dip-dropped-after-a-spare.md), whose page has the case that stays open.
- **Found by** a tester of the clients and connectors.
- **Symptom.** A meter kept a dip through an outage, and was stopped. A spare ran for 12 s, and the first came back. There was no event, the home was not paid, and the only recording was deleted.
- **Cause.** The cluster refused any dip before the end of the last other run, as from a clock that had gone back, even where nothing had been measured.
- **Fix.** A run may fill a hole or a silence between two others. The nodes' clocks, where both have read one, must agree that its samples are of that time, so a clock that has gone back still puts no dip into an old hole. Such a post may be sent twice.
- **Tests.** `settlement.TestWhatNoOtherRunMeasuredIsTakenLate` and `refmeter.TestADipThatAMeterKeptIsAnEventThoughASpareHasPostedSince`, which fail with neither fix.
- **Run again.** On real processes the dip is an event of 6.0 s, settled to 0.3%. It is settled to 1.2% if the meter had also restarted in the outage.
- **Cost.** A boot that shares no node's clock with the runs round the hole is taken at its own clock's word, as it would have been had it posted in turn, if the trace has no later hole.
- **Attacked.** In virtual time, 400 mixes of a cut, a spare up to 20 s out, a restart or two meters at once, closed events and a lost answer. No dip was stated twice, and no runs overlapped.
  That found [B122](B122-lost-answer-stopped-the-meter.md), [B123](B123-one-dip-by-two-clocks.md) and [B124](B124-slow-spare-leaves-no-room.md). An event that was closed before the kept part came stays as it was closed.
