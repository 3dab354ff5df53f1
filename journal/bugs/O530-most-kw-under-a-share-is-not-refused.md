# O530: a `--most-kw` under the homes' shares is not refused

Open. No time yet.

- **Found by** a tester of homes and their connectors.
- **Symptom.** The test was filed with 0 W, and a rerun with a larger figure skipped it.
- **Cause,** as read. Nothing checks the shares first, and `playOnce` does not compare the figure.
- **Test.** `virtual.TestATestThatNoHomesShareFitsDoesNotCountAsPlayed` is expected to fail.
