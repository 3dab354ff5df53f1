# O720: a test's log leaves out homes that were moved into the region

Open.

- **Found by** a tester of homes and clients, on real processes.
- **Symptom.** Two of a region's four homes had been moved there. In a prequalification test all four gave 16,320 W, and their reports were saved. The test's log had two homes and 9,354 W. Played to its end, the command failed with "only 2 of 4 homes reported it". With no move the log was right. By the code, if under a tenth have moved, the files and verdicts are short with no warning.
- **Cause.** `apiserver.testLog` makes no query for movers. `Shard.BeginExtract` then drops the members that another shard enrolled, and `TestLog.Add` goes by members.
