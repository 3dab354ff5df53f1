# S3959: arming an unknown region succeeded

- **Status.** Mended.
- **Who found it.** A tester of the API, on real processes.
- **How it showed.** `prearm arm North` exited 0, and `north` stayed stood down. A stand-down of no regions was audited as "armed every region".
- **Cause.** Only the names that remained stood down were checked, and not those that were given.
- **Fix.** The fleet group refuses an unknown name, or none, whichever way the change goes.
- **Test.** `TestArmingChecksTheRegionsThatItNames`.
- **Cost.** None.
