# O121: after a restore each shard raised shares without waiting for the others

- **Status.** Mended.
- **Found by** a tester of the operator's tools, on real processes, at 46d38d0.
- **Symptom.** After the backup, north was cut off, its share went to coast, and the lease was lengthened. After a restore north was back and coast was cut off. North armed its old share while coast's homes held the new one, and a dip got 131% of the contract.
- **Cause.** Only an accepted loss held the whole fleet. A restored shard asked only its own homes, which know nothing of budget that has moved to another's.
- **Fix.** A restore or a recovery begins with the same hold. It ends when every shard has relearnt its plans and is within its share. It needed [O120](O120-backup-just-after-a-loss.md) first.
- **Test.** `fleet.TestAfterARestoreNoShardRaisesAShareUntilEveryOneHasRelearnt` fails without it.
- **Run again.** The tester's script: 69%, and north raises nothing while coast is unheard.
- **Cost.** What the guide already said is now true. If over half of one shard's homes are silent after a restore, no region raises a share for up to an hour, so homes whose plans have ended stay on their fallbacks.
  On real processes, a region with no share and one home that was enrolled but not installed held the others at nothing until the trial ended, after two minutes. A region with no homes held nobody.
  The hold also lasts while any shard has no leader, or has responses or plans beyond its share, and it takes the fleet group to end it. The audit log has an entry for its end.
- **What failed.** At first the hold was shown as a change of contract, as it is after a loss. Three tests of restores and recoveries in virtual time rightly demand that none is shown then. They are unchanged.
- **Attacked.** On real processes, with one home that was never installed, in a region with no share. The fleet stayed at 0 W, and `status` said to do nothing: [O150](O150-hold-names-no-shard.md). Revoking that home ended the hold, and all was armed 5 s later.
  By reading, such a shard cannot safely be left out of the hold. Its share and its silent homes are those of the backup: since then the homes may have been installed, and the region given a share and a longer lease. So revoke only homes that hold no plan.
