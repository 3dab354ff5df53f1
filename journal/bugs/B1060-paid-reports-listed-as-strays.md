# B1060: paid reports are listed as strays if two shards share an era

- **Status.** Fixed. An offset now names its shard, and strays read [the index](../placing-index.md) as statements do, so what is given as left below is mended too (`settlement.TestAnEraThatShardsShareDatesAReportAsItsStatementDid`).
  A home that has moved is placed with its other shards' reports (`apiserver.TestABlankCardsReportIsInOneEventForEveryReader`), and by the offsets of the shard that has its record.
  Strays used to take those of the shard that saved the report, or any partner's if it had none, so they could call a report placed that its statement had left out. A revision that has offsets now lists its *guests*: the homes with a loose date that another shard saved.
  Listing every mover would have been simpler, but a large move would then add up to 100,000 ids to a revision. The test is `apiserver.TestAMoversReportIsAStrayJustIfItsStatementLeavesItOut`.
- **Found by** a developer, when [endorsed replies](../endorsements.md) reshuffled reboot schedule 4100081. It then failed under 4 orders of 12.
- **How it showed.** Reports that were in an event's records were also listed by `prearm strays`, as fitting several events. The statement was right.
- **Cause.** An era names a leader's clock, so two shards with one leader share it. Each solves for its own offset, and the revision holds both. `Placer.narrowed` used an offset only if just one applied.
  A statement is folded with one shard's offsets, but the lists of strays and activations go by the revision's.
- **Fix.** Offsets of one event are joined. Those of different events still cancel each other.
- **Test.** `settlement.TestAnEraThatTwoShardsShareDatesAReportAsItsStatementDid` fails without it.
- **Cost.** None. A shard has one offset for an era and an event, so no record changes.
- **Left.** The joined offset is a little wider than either shard's, so a report at its very edge could still be listed. An offset would have to name its shard.
