# L5203: the commit of an upgrade can fill every disk

- **Status.** Open
- **Found by** a tester of the operator's tools, just after format 5 was opened, on five real nodes that were upgraded from 0.3.0.
- **Symptom.** Each node had 617 MB free, and the fleet had 100,000 devices and 170 statements. `prearm cluster commit-upgrade` was accepted. About 90 s later all five nodes had stopped with "no space left on device". The new version stopped again when it was started, and the old one refused the folders. It showed in 2 runs of 2. With larger disks the upgrade finished.
  `disk_low` was raised in these runs, but it says nothing of an upgrade, and comes only under 5 GB. The commit took about 40 bytes for each device in each revision, on every disk, though these devices had no reports. At that rate thirteen months of twenty events a day need 75 GB for 240,000 homes. That is more than their reports take, and the two together pass the chart's 100 GiB. The guide mentions neither the room nor the time, in which nothing can be settled.
- **Promise.** An upgrade loses nothing, and disarms nobody.
- **Steps.**
  1. Found five nodes of 0.3.0, each on a file system of its own, and enrol 100,000 devices.
  2. Import a recording with 170 dips from after the enrolment, and run `prearm settle --all-before` with the present time.
  3. Leave about 600 MB free on each disk. Restart the nodes in turn with the new version, and commit.

  To have that history in minutes, our nodes began 90 minutes in the past, by `--wall-offset-file`, and were restarted in a time namespace before the import.
- **Cause.** `commitUpgrade`, in the bridge as in this tree, never looks at the disks, as enrolment does by `checkDiskRoom`. After the commit, which cannot be undone, `storeRevisions` puts each revision's CSV and Parquet in the fleet group's history, and never looks either. Equal disks fill together. No export frees those files.
- **Proposed fix.** In the bridge, estimate the bytes from the records of the revisions that are unstored and not expired. Refuse the commit unless every node of the fleet group has that much beside `diskReserve`, and advise an export first. Have `storeRevisions` wait, with `upgrade_blocked`, while any is within its reserve. Give the cost in the guide.
- **Test.** `apiserver.TestAnUpgradeIsNotCommittedOnDisksThatAreNearlyFull`, marked as expected to fail. It tries this tree's route, from which the next bridge is made. `deploy/bridge/format-4.patch` needs the fix too, and so do the earlier patches.
