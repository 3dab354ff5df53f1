# H10: a home on a slow line never finished a handshake

- **Status.** Mended. Found by the review of 4872d94.
- **Symptom.** It never finished fetching a directory of several pieces, and never replaced an expired key.
- **Cause.** Each resend went to another gateway, whose first piece restarted the download. And a notice came only after its request had been given up, so it was ignored.
- **Fix.** Downloads are kept apart, as for [S9](S9-thief-cancels-the-directory.md). A notice counts for a request that has been given up since the last reply, and draws one hello for each gateway and send.
- **Tests.** These fail with the fix taken out: `agent.TestAHomeOnASlowLineReplacesAnExpiredKey`, `TestAHomeOnASlowLineFetchesADirectoryOfSeveralPieces` and `TestAHomeOnASlowLineRecoversFromATheft`;
  `virtual.TestHomesOnSlowLinesComeBackWithExpiredKeys` and `TestNewHomesOnSlowLinesJoinALargeCluster`.
- **Run again.** The review's five tests pass.
- **Cost.** Forged notices can draw up to five hellos for each send, where they drew one.
- **Attacked.** By reading, and by the review's five tests, which pass. Nothing was found. No slow line was tried on real processes.
