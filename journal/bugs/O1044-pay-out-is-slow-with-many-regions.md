# O1044: `prearm pay --out` takes the square of the number of regions

Open.

- **Found by** a tester of the operator's tools, on five real nodes that shared four busy cores.
- **Symptom.** With 1,000 regions, nine days into a month, `prearm pay` took 2.2 s, and each empty region's list of homes 1.6 s. `pay --out` was stopped after 111 s: at that rate it needs about half an hour. With 10 regions it took 0.75 s.
- **Cause.** `session.homesOf` asks for each region in turn. For each page, `Server.holders` asks every shard, and works out every region's hours.
- **Test.** `apiserver.TestListingEveryRegionsHomesAsksEachShardOnlyAFewTimes` is marked. With 30 regions, the shards are asked 900 times.
