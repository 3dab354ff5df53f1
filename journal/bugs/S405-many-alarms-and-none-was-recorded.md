# S405: with over 500 warnings standing, no new alarm was recorded

Fixed. A tester of the API gave 520 empty regions a share, and killed a node. That alarm never got an id.

A watcher kept its newest 500 sightings. With more than that, each look pushed out those that it was about to see again, so none lasted long enough to be recorded.
Now only a sighting that has ended makes room. Those that stand are bounded by the regions, shards and nodes. A larger number would only have moved the cliff.

The test is `TestEveryStandingWarningIsRecordedHoweverManyStand`. It costs memory for each standing warning.
