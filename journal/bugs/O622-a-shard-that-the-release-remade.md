# O622: lost disks still overwrite a shard that the release made again

Fixed.

- **Found by** a tester of [O411's fix](O411-lost-disk-overwrites-a-remade-shard.md), whose page names this limit.
- **Symptom.** The release accepted a loss and made a forgotten shard again. After the upgrade, a statement was closed. The three lost disks then came back, one at a time. In two runs of two, the statement's records changed or could not be read. One disk alone did no harm, in one run.
- **Cause.** Both shards have the birth zero, so the three old disks outvote the two sound ones.
- **Fix.** When a fleet config of format 2 is read, every shard gets the birth of that config's last loss (`Topology.BornAtLoss`). A node writes its own folder's births before it takes any newer config, and `recover` reads them the same way.
  A lost disk has not heard of the loss, so its seats have an earlier birth, and are set aside.
- **Not chosen.** A birth only for the shards that were made since the loss. Only the audit log knows which those are, and a folder's config must give the same answer without it.
- **Test.** `nodedir.TestAShardThatTheReleaseMadeAgainDiffersFromTheForgottenOne`. On real nodes, once each: before the fix the two sound copies were outvoted and thrown away, though the books had not yet changed. After it neither was.
- **Cost.** A node that was away from before that loss until after the upgrade is refilled, though its shards may be sound. Disks that come back before the upgrade is committed still meet the release's code.
