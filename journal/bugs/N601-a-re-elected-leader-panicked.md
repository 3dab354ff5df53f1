# N601: a leader that was elected again could panic

Fixed.

- **Found by** a tester of upgrades, by chance: a node of the last release died while it was short of CPU. Pausing nodes that held 170 shards on busy cores then showed it in format 3.
- **Symptom.** The node exits with "interface {} is nil, not *shardserver.result". Nothing is lost.
- **Cause.** The proposer stamps an entry with its term, and may then wait for the applier or the disk. If the node is deposed and elected again meanwhile, the entry enters the log in the new term, where it changes nothing.
  The machine makes a result only in the term that the proposer last named, and the proposer took one for granted.
- **Fix.** No result means that the leader has changed, so the caller tries again.
- **Test.** `shardserver.TestAnEntryFailsIfItsLeaderIsElectedAgainBeforeItIsProposed`.
- **Left.** The bridge is the last release's code, so a node can still panic in this way until the upgrade is committed.
