# A restart in a seat's move, and two wiped disks, stop a group

Fixed.

It cost time, and no answer was wrong.

- **Found by** the audit's depth of `multiraft.TestRandomFaultsWhileASeatMovesLoseNothing`: seeds 83, 190, 292, 660, 731 and 815 of 1,000, with goroutines running freely.
- **Symptom.** The group elects nobody, and says that three of its five disks are empty or given up.
- **Cause.** In all six, the heir or the leaver restarted just as the seat passed, and two other nodes were wiped within 3 s of that.
  A restart [breaks the chain](../seats.md#inheriting), so the heir counted as a third empty disk, although the leaver's was whole.
- **Fix.** An heir that is given no estate copies the leaver's disk, and then takes a census, as if the seat had merely restarted. (`TestARestartAsASeatPassesLosesNoDisk`)
  It does so only if its own disk has the mark that it wrote before the pass. A wiped heir may have served, and the copy would hide a third lost disk. (`TestAnHeirThatIsWipedDoesNotCopyTheLeaversDisk`)
  All 1,000 seeds then passed three times.
- **Wrong guess.** Seed 815 still failed. We thought that its heir had missed the leaver by a moment as a cut healed, and made it wait a second. That changed nothing, so we took it out.
  Its leaver had pledged, and so refused to hand over. A pledge binds only an heir that takes no census, so a pledged leaver gives its disk too.
- **A second reader broke the first fix, and the code before it.** A copy syncs the snapshot, and then the log. An heir that lost power between the two passed for a whole disk. With two others wiped, a shorter log was elected and **saved reports were lost**.
  We had seen that gap, and wrongly written that it cost only time. The term is now saved last, and a marked heir with no term says that it is empty, and copies again. (`TestHalfACopyElectsNoShorterLog`, `TestAnHeirThatLosesPowerCopiesAgain`)
  The reader broke that too: it held only until the move ended, which a restart of the leaver can bring about. It now holds for a move that has ended.
  A wiped heir with a stale config could also be marked anew. A leaver that has left now refuses that. (`TestAWipedHeirIsNotMarkedAgain`)
- **A leaver that was down as the seat passed** still lost its disk. The move ended because it was down, so it deleted the seat when it came back, and the heir had nothing to copy.
  A move now ends only once the heir has caught up, or the leaver has been removed or replaced (`topology.TestAMoveOutlastsALeaverThatIsDownUntilTheHeirHasCaughtUp`, which fails without that; `multiraft.TestALeaverThatComesBackLateStillGivesItsDisk`).
  The first draft had no such exception, and would have made a ring: a vacant seat waits for the move, the move for the heir, and the heir for an answer from the vacant seat (`TestAnHeirWaitsForNoVacantSeat`).
- **Cost.** While the leaver is away, its heir needs an answer from every other holder, or the operator's word that the leaver is stopped.
