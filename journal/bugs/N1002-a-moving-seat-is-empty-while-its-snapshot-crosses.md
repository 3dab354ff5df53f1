# N1002: a moving seat is empty while its snapshot crosses a thin link

Open.

- **Found by** a tester of the cluster and the reserve, on six real nodes at 1b2866d4.
- **Symptom.** A node was drained onto one with a link of 4 Mbit/s, and two others were killed just after its seats had passed. A shard of 90,000 devices then had no leader for 31 s, which was over a lease, though four nodes ran. With a fast link it was heard within 2 s. Line 221 lets a group lose two nodes throughout a move.
- **Cause.** `Replica.prepare` copies only the history. `takeOver` fetches the snapshot, here 12 MB, after the leaver has stopped for good.
- **Test.** `multiraft.TestTwoNodesMayDieAsASeatPassesOverAThinLink` is marked.
