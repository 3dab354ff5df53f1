# B1006: a revision that lacks a shard has its movers as missing in another region

Open.

- **Found by** a tester of the cluster and the reserve, on nine real nodes at 1b2866d4.
- **Symptom.** Ten homes had been moved each way between north and coast. An event was settled while coast's shard had no majority. North's 40 records had the ten that had left, all `missing` though their reports were saved, and lacked the ten that had come.
  The revision said that it lacked a shard, and the next one was right. With no move, north's records were right in both.
- **Cause.** `Revision.GatherMovers` sees only the stays of the shards that answered, and `ownerOf` takes the last of those. It drops a device whose first shard is lacking.
- **Test.** None yet.
