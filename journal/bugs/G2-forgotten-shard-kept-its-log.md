# G2: a new shard could start from a forgotten one's log

- **Status.** Mended. Found by reading.
- **Symptom.** An accepted loss in the fleet group can forget a shard. A node then closed its seat, but kept the log. The next new shard has the same number, and that node would have opened the old log beside four new ones.
  The test shows the log being kept. We did not play on until the replicas differed.
- **Fix.** A node deletes every seat of a group that its fleet config lacks, at a start too. It is given a new seat only once it has acted on the present config, which is judged by edition: after a loss, versions go back.
- **Cost.** What only that shard had saved goes with it, as it does in a restore from before the shard was made.
- **Test.** `node.TestANodeKeepsNothingOfAShardThatAnAcceptedLossHasForgotten`, which failed before.
