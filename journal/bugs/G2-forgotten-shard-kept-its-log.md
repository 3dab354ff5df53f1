# G2: a new shard could start from a forgotten one's log

- **Status.** Mended. Found by reading.
- **Symptom.** An accepted loss in the fleet group can forget a shard. A node then closed its seat, but kept the log. The next new shard has the same number, and that node would have opened the old log beside four new ones.
  The test shows the log being kept. We did not play on until the replicas differed.
- **Fix.** A node drops every seat of a group that its fleet config lacks, at a start too. It is given a new seat only once it has acted on the present config, which is judged by edition: after a loss, versions go back.
- **Cost.** At first the seat was just deleted, with reports that had been confirmed as saved. Renaming its folder would not keep them, since its entries are in the node's one log and its history in the one archive.
  So the node first writes all three to one file under `forgotten/` (`Host.Salvage`). The file is named by its hash, so a repeat after a crash overwrites nothing else. `prearm salvage` replays it, and writes its devices and reports as CSV (`apiserver.TestAForgottenShardsDevicesAndReportsCanBeRead`).
- **Test.** `node.TestANodeSetsAsideAShardThatAnAcceptedLossHasForgotten`, which failed before.
