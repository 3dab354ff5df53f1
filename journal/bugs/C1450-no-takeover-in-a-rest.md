# C1450: a lost shard's share is not taken over while a line is at rest

Open. It is of [C1200](C1200-a-silent-share-is-lost-in-a-rest.md)'s kind, and that fix does not reach it.

- **Found by** a tester of that fix, in virtual time and then on nine real nodes.
- **Symptom.** Under `nordic-fcr-d-up`, frequency touched 49.89 Hz and rested at 49.935 Hz. Three nodes died, and with them the north's majority. Its homes fell back as their leases ended, and the south took nothing over.
  Five leases later a dip got 2,794 W. With no touch the south armed its whole cover, and the dip got 4,892 W. The shortfall is reported.
- **Cause.** `Shard.takeOver` waits for `Ledger.Over`, which takes 50 s of calm, or the sustain time and 75 s. It makes no use of evidence of a rest.
  Since [C1021](C1021-a-touch-of-49.9-hz-uses-up-fcr-d.md) the lost shard's homes end their responses at rest, where they used to keep them for the next dip.
- **Why it is not a small change.** A rest ends only lines that follow, on agents that set `own_release`. The taker has none of the lost shard's accounts, and its lease does not say how many watts are of that sort.
  Taking over after any rest could pass 105% (promise 5). The lease would have to carry that figure. No fix was tried.
- **Test.** `virtual.TestALostShardsShareIsTakenOverWhileALineIsAtRest`, marked. It passes without the touch.
