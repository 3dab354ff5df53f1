# O622: lost disks still overwrite a shard that the release made again

Open.

- **Found by** a tester of [O411's fix](O411-lost-disk-overwrites-a-remade-shard.md), whose page names this limit.
- **Symptom.** The release accepted a loss and made a forgotten shard again. After the upgrade, a statement was closed. The three lost disks then came back, one at a time. In two runs of two, the statement's records changed or could not be read. One disk alone did no harm, in one run.
- **Cause.** Both shards have the birth zero, so the three old disks outvote the two sound ones.
- **Not attempted.** A birth for an inherited shard must reach the folders of its true seats and no others, while nodes are away.
- **Test.** `fleet.TestAShardThatTheReleaseMadeAgainDiffersFromTheForgottenOne`, marked as a known bug. It shows only the cause.
