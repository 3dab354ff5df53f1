# After 256 recordings, old ones could be contradicted

- **Status.** Mended.
- **Found by** a tester of the core, on real processes.
- **Symptom.** With over 256 stretches of trace, an import that contradicted an old event was mixed in. An old recording in two parts lost the first, so its event began 20 s late.
- **Cause.** Only the newest 256 stretches were listed, even if an older one was being posted, and a contradiction was looked for only in those.
- **Fix.** An import is compared with every sample that is kept. The stretch in which a post ends is not forgotten. The list holds 4,096, which is over ten years of imported dips.
- **Test.** `settlement.TestOldRecordingsStandHoweverManyFollow`, which failed before. `TestCalmAndHolesAreForgotten` has the same trace and limit for each hole, but in larger posts.
- **Run again.** The tester's script passes, though its 260 stretches are now within the list.
- **Cost.** Up to 1.6 million more samples are kept, and with the list full a post takes some milliseconds. Calm that is older than the list counts as a hole.
- **Attacked.** Only by reading, which found nothing.
