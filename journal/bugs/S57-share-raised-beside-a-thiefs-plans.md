# A share was raised beside a thief's plans, just after the thief was shut out

- **Status.** **Open.** It has not been traced, and no fix has been tried. Whether it is older than 6f70780 is not known.
- **Found by** CI, in virtual time, at 6f70780.
- **Symptom.** 3 to 4 s after a stolen node was replaced, the cluster raised one home's share, though its region's plans with the thief's were over the limit: 83 kW for 81 in one play, and 60 for 49 in another.
- **Test.** `virtual.TestAStolenNodeIsShutOutWithNoHomeTouched` failed so once in CI, and in 1 of 114 plays after that. It is unchanged and unmarked, so it can fail a run of CI. There is no sure test yet.
