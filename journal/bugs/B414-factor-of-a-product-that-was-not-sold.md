# B414: a region gets the pay factor of a dip in which it had sold nothing

Open. No time yet.

- **Found by** a tester of the books.
- **Symptom.** One region failed a dip of `static`. Another sold and held `nordic-ffr` only later in that hour: 2,466 Wh, of which none was payable.
- **Cause,** as read. `pay.performed` applies every event to every region, whatever its share then.
- **Test.** `pay.TestARegionLosesNoPayForADipInWhichItHadSoldNothing` is expected to fail.
