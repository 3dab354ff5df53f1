# An enrolment during a change to a smaller contract left fallbacks at the whole share

- **Status.** Fixed. The limit in the shard's log, below, has been replaced by [orders](../orders.md).
- **Found by** a tester of the core, on real processes. It was left over from [C10](C10-fallbacks-ignore-blocks.md).
- **Symptom.** A contract that cut a region to a tenth waited 0.7 s for another region's shard. Homes were enrolled meanwhile, and their fallbacks came to 100% of the new share.
- **Cause.** The change checked a reading of the fallbacks, and nothing kept that reading true until the commit.
- **Fix.** A change that lowers a least share first commits that limit in each shard's log, and checks the fallbacks as of that entry (`shard.FallbackLimit`). Enrolments keep to it until the shard's leader holds a later fleet config, which says whether the change was made.
- **What failed.** The first fix had the fleet group's leader pause enrolments. The pause was lost with that leader, and a shard's leader with an old fleet config ignored the new share.
- **Test.** `apiserver.TestFallbacksKeepToAFifthThoughAnEnrolmentRacesASmallerContract`, which failed before. `TestFallbacksKeepToAFifthThoughTheLeaderChangesAsASmallerContractIsSet` failed in six runs of six with the pause. `shard.TestFallbacksKeepToAContractThatTheLeaderHasYetToHearOf` has the old config.
- **Run again.** The tester's scripts pass: see below.
- **Cost.** One more call and log entry for each such shard. Its entry and snapshot changed. If the change then failed, new homes' fallbacks kept to the smaller share: that is [O92](O92-refused-contract-took-fallbacks.md), now mended. A shard that cannot be reached gets no limit, and the change is then [not confirmed](C61-smaller-contract-confirmed-unheard.md).
- **Attacked.** The pause was, on real processes, and held in eight races. So was the limit in the log. It held in 12 races with the fleet group's leader paused, and twice with the asked node cut off from the shard's leader. A shard that went down just after an enrolment got past it: that is [C62](C62-old-summary-missed-an-enrolment.md), now mended.
