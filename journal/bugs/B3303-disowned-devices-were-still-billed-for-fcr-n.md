# B3303, D3802: disowned devices were still billed for FCR-N

- **Status.** Mended
- **Found by** a reviewer of the design, and a tester of the books.
- **Symptom.** Every home that held a share was disowned. FCR-D's revenue fell to nothing, and FCR-N's stayed at 188.63 EUR. The grid operator's log kept them too.
- **Cause.** Disowning corrected only availability. FCR-N is paid by the measured log, which has only sums.
- **Fix.** A shard keeps each home's largest share of FCR-N. Disowning records that for each of the device's visits, and it is taken off each second as the log is read. That is the rule for dips. Where those shares were over 3% of a shard's second, the log has a gap, since their readings cannot be told from the rest.
  Format 4 kept no such share, so for that time the device's rating is taken off. That holds for devices which were disowned before the upgrade, too.
- **What we turned down.** The device's own tallies, which are a liar's word. And the rolls of who held a share in each quarter-hour, which would be tighter, but are filed with gigabytes of tallies.
- **Tests.** `quarters.TestADisownedDeviceIsTakenOutOfWhatWasArmed` and `TestADisownedDevicesRatingBoundsWhatItHeldInThePreviousFormat`.
- **Cost.** Eight bytes of memory for each home. It takes off too much for any time in which the device held less than its most, so the fleet may be underpaid for that.
