# O2101: one dead shard failed `pay --device` for every home

Fixed. It was found by reading the code.

One home's earnings asked only its own regions for their offers, but every shard for what it had held. A region's pay depends on another's only through cover, and that needs both to have sold the same product in the same group.
Now only such regions are asked. A dead shard among those still fails the command, since the amount cannot be known without it. So a fleet with no groups and one product gains nothing.

A name can be in several regions, so finding one asks each of them. Give the id, or `--region`.
The test is `TestAShardThatIsAwayHoldsUpOnlyThePayThatDependsOnIt`.
