# H3105, H3112: a tally was kept and sent less well than a report

- **Status.** Mended.
- **Found by** a tester of homes.
- **Symptom.** A home that was cut off followed FCR-N to its lease's end, and was then restarted. It gave 206 kJ, and its record had 13 kJ (H3105). A home whose disk had failed sent a dip's report from memory, but not 203 kJ of tallies (H3112).
- **Cause.** Only a grant wrote the running tally down. Checkpoints, the write at a stop, and the way past a failed disk each knew only of reports.
- **Fix.** Each of those knows of tallies. A lease's end writes the tally, a checkpoint is due after 26 s with a share and no renewal, and a stop writes. With a failed disk, ended tallies go at once, in requests that ask for no plan.
- **Cost.** About five writes for each lease that runs out, and none while renewals come. A power cut still loses up to 26 s (K3010).
- **Tests.** `device.TestATallyIsWrittenWhenItsLeaseEnds`, `device.TestAHomeWhoseDiskHasFailedStillSendsItsTallies` and `agent.TestATallyIsKeptWithNoRenewal`.
