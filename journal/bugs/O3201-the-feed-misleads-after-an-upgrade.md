# O3201, U3705, O3206, O3207: the feed repeats old news, and can end on the wrong word

- **Status.** Open
- **Found by** a tester of the operator's tools, and a pilot, on real nodes of 0.3.0. Each showed three times.
- **Symptom.**
  - O3201 and U3705: upgrade from 0.2.0, commit, and follow the feed with `--after now`. At the next change of any device, it tells the old release's enrolments and suspensions, shard by shard. A home that was resumed can end as suspended.
  - O3206: one `device resume-all` is told once for each shard, with no devices. Pause one shard's leader, and its copy comes after a later suspension.
  - O3207: restore a backup of format 3. A follower whose cursor is from just after the commit gets no 410 and no `gap`.
- **Cause.** `inheritKept` leaves old orders unfiled, and `fileAnnals` numbers that page in the feed when it is first filed. `feed.ofFact` makes a fleet-wide item of each shard's fact. `newsOf` tells only of gaps that a new command adds.
- **Proposed fix.** File the inherited page under no key of the feed, tell inherited gaps at the switch, and name the devices that each shard resumed.
- **Test.** Marked as expected to fail: `apiserver.TestTheFeedTellsOnceThatAllWereResumed` (O3206). None shows O3201, U3705 or O3207 yet.
