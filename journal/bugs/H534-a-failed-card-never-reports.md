# H534: a home whose card had failed never sent its report

Fixed. A home that starts on a failed card is [H890](H890-a-home-that-starts-on-a-failed-card.md).

- **Found by** a tester of homes and their connectors.
- **Symptom.** The home answered a dip under its plan, and stayed on line. Its record was `missing`.
- **Cause.** `Device.Tick` sent nothing until its state was synced. But only the boot count and the plan's version need that: a report is told apart by its boot's nonce.
- **Fix.** A disk that finishes no write for 10 s has failed. Reports then go from memory, in requests that ask for no plan.
  If the last plan never reached the disk, the home may not name it, and naming the one before would free its room. So it waits until that lease ends, and then speaks as it would after a reboot.
- **Tests.** `device.TestAHomeWhoseDiskHasFailedStillReports`, `device.TestAFailedDisksReportsAreEachSavedOnce`, with a real shard, and `agent.TestADisk`. It was not run on real processes.
- **Cost.** The report comes 10 s to one lease late. After a reboot the card is an old one, and may bring back a checkpoint of a report that is saved.
