# An enrolment during a change to a smaller contract left fallbacks at the whole share

- **Status.** Mended.
- **Found by** a tester of the core, on real processes. It was left over from [C10](C10-fallbacks-ignore-blocks.md).
- **Symptom.** A contract that cut a region to a tenth waited 0.7 s for another region's shard. Homes were enrolled meanwhile, and their fallbacks came to 100% of the new share.
- **Cause.** The change checked a reading of the fallbacks, and nothing kept that reading true until the commit.
- **Fix.** Before it reads them, a change that lowers a least share has the fleet group's leader pause enrolments and wait for those under way. The pause ends when the fleet config changes, or after 10 s.
- **Test.** `apiserver.TestFallbacksKeepToAFifthThoughAnEnrolmentRacesASmallerContract`, which failed before.
- **Run again.** The tester's script passes.
- **Cost.** One more call between nodes. After such a change is refused, enrolments wait for up to 10 s. By reading, the pause is lost if the fleet group's leader changes in that moment; that has not been shown.
- **Attacked.** On real processes, the tester's race was run with five nodes and with ten, where the shard's leader has no seat in the fleet group. With ten, that leader was also paused across the commit. The limit held in all eight races. By reading, the shard's leader takes the least share from its own copy of the fleet config, so one that lags behind a whole enrolment could still pass the limit. That has not been shown.
