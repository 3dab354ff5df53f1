# A battery that filled just as it was commanded was underpaid

- **Status.** Fixed.
- **Found by** `TestSmallRegionsStayWhole/10`, under order 1 at 396bf39b. One home was settled for 306 J, and had given 423.
  `TestNoLieHarmsAnotherHome/misdate_reports-droop` had a home with the same false lag, which was overpaid by 270 J. Both pass at that commit with the fix alone.
- **Cause.** A device times its battery's lag by the first change in the draw after a command. This battery became full 60 ms after one, and so seemed to obey in 60 ms where it took 160.
  After the next hand-back the device read its baseline that much too soon, while 23 W were still flowing. The rest of the response was counted 23 W short.
- **Fix.** A change that leaves the draw at its baseline times nothing. (`device.TestABatteryThatFillsAsItIsCommandedDoesNotSeemQuick`)
