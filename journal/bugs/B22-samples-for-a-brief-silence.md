# Samples that came for a brief silence were dropped or refused

- **Status.** Mended.
- **Found by** a tester of the core, on real processes.
- **Symptom.** A recording came in three pieces, the middle one of 20 s last. A dip in it stayed `running` for good, or the import was refused as a contradiction. Beside a closed event it was confirmed and thrown away.
- **Cause.** A gap of under 30 s counted as posted. So the calm beside it was not kept, and nothing could be put into it.
- **Fix.** The meter lists its silences of over 2 s. Their margins are kept, as a hole's are, and they stay open when an event is closed. A finer recording need agree only at a silence's ends.
- **Tests.** `settlement.TestADipInABriefSilenceIsTheSameWhenItComesLast` and `TestADipInABriefSilenceBesideAClosedEventIsKept` failed before. `TestASparseRecordingIsStillContradicted` is a guard.
- **Run again.** Both of the tester's cases pass on real processes, and none of its 40 random orders differs, where 3 did.
- **Cost.** The books gain a list, and up to 400 samples for each of the newest 1,024 silences. An older silence counts as posted, as before.
- **Attacked.** On real nodes, 75 random traces were posted whole and in shuffled pieces, 50 of them with statements closed in between. The events never differed.
