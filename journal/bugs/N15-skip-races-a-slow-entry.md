# N15: an entry could be skipped just as a majority finishes it

Fixed.

- **Found in** running the random skips of [N10](N10-missed-skip-keeps-history.md) again.
- **Found by** the review's fuzzer of skips, while N10 was being mended.
- **Symptom.** A slow entry finishes on three seats after the leader has accepted a skip, or just before, and before they have the record. If they then take snapshots and the other two disks are lost, the group has no right state, and elects nobody.
  In another run a seat was emptied for this while two disks were wiped, and the operator had to accept a loss. *By reading,* in the fleet group those three also put the entry's fleet config in force, as in [N9](N9-skipped-contract-in-force.md).
- **Cause.** The leader checked that no client was told of the entry, but not that the other seats were still halted. Once three can apply it they elect one of themselves, so the window is about an election long, unless the network or the power fails in it.
- **Fix.** A skip takes two records (`multiraft/hold.go`). A seat that has the first, a *hold*, neither applies the entry nor publishes one that finishes, across restarts too. The leader writes the skip, in the same term, only once three seats
  say that they have the hold and have not applied the entry. If they do not within 3 s, it writes a *release* and refuses. A committed entry of a later term also ends a hold, and an entry that finished meanwhile is then published.
  A seat that restarts forgets what it had applied, though the fleet config that came of it stays in force. So the leader also refuses if its node holds a newer fleet config than its seat has applied.
- **Tests.** `multiraft.TestNoSkipLeavesOutWhatAMajorityHasApplied` was expected to fail, and passes. It, `TestAHeldSeatPublishesNoSlowEntry` and `TestAHoldEndsIfNoSkipFollows` each fail with one safeguard taken out.
  `virtual.TestAContractThatIsInForceIsNotSkipped` is the restart, and fails without that check. `TestThreeReplicasThatAppliedASkippedEntryAreRefilled` needed the skip that is now refused, so it writes that record itself, and demands all that it did.
- **Run again.** The package passes at the long depth, with 24 seeds of random skips, and so do 50 fault schedules of six families. The review's own fuzzer was not run again.
- **Cost.** One more commit and round trip for a skip, two kinds of record and a call. With two nodes down, a skip is refused if one of the other three has applied the entry.
- **What failed.** N9's fix stops a slow entry that finishes after the record has arrived, and N10's takes back its history. Neither helps a seat that has published it, or put it in a snapshot.
- **Beyond it.** Two seats may still have applied a skipped entry, and are rewound or refilled.
- **A held seat that lost its disk** forgot the hold, and could become a third, if it was sent the entry ahead of the hold. Its census already tells it how far the log goes, and the hold is committed by then.
  So a seat now applies nothing until its log reaches its barrier (`Replica.refilled`; `TestAHeldSeatThatLosesItsDiskStaysHeld` applied the entry without that). A seat that is behind therefore fetches its log first, and applies it afterwards.
  A seat that restarts then no longer shows that a skipped entry is taken back, so `TestASeatThatIsSentAnEntryAheadOfItsSkipTakesItBack` does.
- **Attacked.** Only by reading the hold, its release and its end with a term, and by running the package at the usual depth. Nothing came of it. No skip was tried on real processes.
