# O720: a test's log leaves out homes that were moved into the region

Fixed.

- **Found by** a tester of homes and clients, on real processes.
- **Symptom.** Two of a region's four homes had been moved there. In a prequalification test all four gave 16,320 W, and their reports were saved. The test's log had two homes and 9,354 W. Played to its end, the command failed with "only 2 of 4 homes reported it". With no move the log was right. By the code, if under a tenth have moved, the files and verdicts are short with no warning.
- **Cause.** The log made no query for movers, and a shard's roster otherwise has only the homes that it enrolled.
- **Fix.** `Settler.TestLog` gathers movers as a statement does. A home counts where it was at the test's start, with its reports from every shard that has had it.
- **Cost.** The log needs those shards to answer too.
- **Test.** `virtual.TestATestThatWasPlayedThroughHasWhatItsHomesGave`. On real processes the first case gives four homes and 16,293 W.
- **Attacked.** On real nodes, a move of 6 of the 13 homes with shares was ordered 25 s into a sine. The log kept all 100 homes, and its full height.
