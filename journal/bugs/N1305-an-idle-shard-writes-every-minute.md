# N1305: an idle shard commits two entries a minute

Open. No fix has been tried.

- **Found by** a tester of the core, on five real nodes, in two runs of two.
- **Symptom.** A shard with no homes and no share committed 6 entries in 200 s, and 53 in 25 minutes. The [architecture](../../docs/architecture.md#a-check-in) says about one an hour. It costs only disk and CPU.
- **Cause,** by reading. `Server.recordEnded` asks every shard for its availability each minute, and that read commits an entry in a shard that is at rest.
- **Test.** `apiserver.TestRecordingAvailabilityLeavesAnIdleShardAtRest` is marked.
