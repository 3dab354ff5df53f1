# Enrolling again after a restore gave a device another fallback than it holds

- **Status.** Mended.
- **Found by** a tester of the operator's tools.
- **Symptom.** 300 homes that had been enrolled after the backup were enrolled again, in another order. 8 then had another fallback in the cluster than in the home, so the published fallbacks, and their limit of 20%, went by curves that nobody held.
- **Cause.** A fallback depends on the order of enrolment and on the share of the moment, and an application could not say which one it had been given.
- **Fix.** `prearm device enroll --held FILE` takes the credentials from the first enrolment, and each device is enrolled with the fallback in its own. That is refused if no such device could have been given it, if it would take a shard over 20%, or if the device is already enrolled with another. The guide and the commands' help say to use it.
- **Test.** `apiserver.TestDevicesThatAreEnrolledAgainKeepTheFallbacksThatTheyHold`, which fails if the shard is not told what is held.
- **Run again.** The tester's script, on five real nodes, with `--held` and the fallbacks from before the restore: none of 600 differs.
- **Cost.** The format of an entry that enrols. The operator must keep the credentials: a home does not tell its fallback, so without `--held` it needs its new credential.
- **Attacked.** On five real nodes, 2,500 batteries, heaters and chargers of three ratings were enrolled after a backup, until the allowance for fallbacks was spent. After the restore they were enrolled with `--held`, shuffled, and then once more: no fallback differed.
