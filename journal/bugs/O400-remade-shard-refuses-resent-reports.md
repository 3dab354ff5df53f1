# O400: a shard that was made again refused its homes' reports

Fixed.

- **Found by.** A tester of the operator's tools.
- **Symptom.** After a restore, a statement had 60 rows for 110 homes, and closed. The other 50 were in a region that had been added since the backup, and were called suspects.
- **Cause.** A shard learnt of a restore only by living through it. A new one had no gap and an age of zero, so any report that was longer than its life was impossible. It also granted versions from 1 again, and took its homes' valid plans for lies.
- **Fix.** The fleet group keeps the times that it has forgotten, and they are the first order of every shard that joins a region. The shard takes them as gaps, counts its age and its version floor from the first, and learns its homes' plans while those may be valid.
- **Not chosen.** One gap from the backup to the shard's birth: a shard that comes of a split a year later would list all its homes as `membership_unknown` in that year's events.
  The fleet group's own timestamps: their eras are not in the shard's timeline, so nothing would bound the gap. The shard counts back on its first clock, as a home that has moved does. A field in the assignment: every entry would carry it.
- **Cost.** One order for each new shard. The gaps are wrong by as much as cluster time was stepped since the restore.
- **Test.** `apiserver.TestAShardThatIsMadeAgainHasTheForgottenTimeInItsPast`.
- **Attacked.** On real processes with a live meter, every report that homes resent to a remade shard was placed, unless `device resave` came first: [O576](O576-resaved-reports-are-unplaced.md).
