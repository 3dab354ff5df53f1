# O530: a `--most-kw` under the homes' shares is not refused

Fixed.

- **Found by** a tester of homes and their connectors.
- **Symptom.** The test was filed with 0 W, and a rerun with a larger figure skipped it.
- **Cause.** A home whose share is over the signed limit follows the signal and reports, but gives nothing. The player counted reports.
- **Fix.** The player refuses to order a test while a home holds more. One whose report names a larger share counts as absent: see [O520](O520-a-stopped-test-is-kept-as-played.md). Nothing is filed, so a rerun plays it.
- **Test.** `virtual.TestATestThatWasNotPlayedThroughDoesNotCount`.
- **Attacked.** By reading only, which found nothing new.
