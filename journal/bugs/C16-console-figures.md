# Four of the console's figures misled

- **Status.** Mended.
- **Found by** the review of 4872d94.
- **Symptom.** A sample from the future froze the frequency. "Responding" was out by up to twofold. A block of 50 hours read as 2. With no quorum, a settled event had "none yet" for its statement.
- **Cause.** The console asked only for samples after the newest that it had. The column counted homes that had told of a dip at their usual check-in, with a share or without. A block's end had no date. An unknown event was drawn as one with no statement.
- **Fix.** Samples that leap into the future wait for their time. The column is named for what it counts, "Told of a dip": nothing tells a node sooner who responds. A block's end has its date, and an unknown statement says "Not known".
- **Tests.** Four more steps of `console.TestAShiftInTheControlRoom`, each of which failed before.
- **Run again.** Those are the review's cases, in a browser, but for its comparison of the renamed column with the statement.
- **Cost.** None.
- **Attacked.** A tester of this fix ran the review's cases again, as tests in a browser, and read the change. Nothing was found.
