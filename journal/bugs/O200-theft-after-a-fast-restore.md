# O200: a theft that was declared after a fast restore outranked the next restore

- **Status.** Mended, for up to 100 thefts.
- **Found by** a tester of the fix of [O164](O164-restore-by-a-fast-clock.md), which left it.
- **Symptom.** On five real nodes with 300 homes, once. A backup was restored with a serial a day ahead, and a node was then replaced as stolen, by a true clock. The same backup was restored again, with the file that the first restore wrote.
  A minute later no home had believed it, and nothing was armed. Without the theft they were armed. The fast clock was imitated by raising `founded` in the authority's file, and the unchanged programs were used.
- **Cause.** While serials are ahead of the time, a theft goes one step above the last. The restore went one step above `founded`, which is the same serial.
- **Fix.** If `founded` is over 50 s ahead of the time, a restore leaves room above it for 100 thefts.
- **Test.** `bootstrap.TestARestoreDisplacesTheOneThatWroteItsAuthority` now declares ten thefts in between, and fails without the fix.
- **Run again.** On real processes, once: the homes were armed when first looked at, after 20 s.
- **Cost.** Each such restore puts the serials 50 s further ahead. A restore in the last 50 s before true time catches up has no such room, and may have to be made again a minute later.
- **Attacked.** Not yet.
