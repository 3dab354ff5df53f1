# V3006: a home in a small shard uses six times the data

- **Status.** Open
- **Found by** an auditor of the tests, who played the test of bytes with its first fleet.
- **Symptom.** In shards of 40 and 30 homes, one that sells FCR-N uses 11.5 MB a day. The target is 2 MB, and names no size. In a shard of 400 it is 1.8 MB.
- **Cause.** In a small shard, any home with spare power for dips checks in every 2 s, so that one which withdraws is soon replaced.
- **Tried.** Nothing yet. A slower pace there must still keep the region at 97%. The test had been given a larger fleet, which was no fix.
- **Test.** `TestFCRNTakesUnderTwoMegabytesADayInSmallShards`, marked at 12.5 MB.
