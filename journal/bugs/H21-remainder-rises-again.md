# What was left of the last dip's response could rise again

- **Status.** Mended.
- **Found by** `device.TestPromisesHoldWhateverHappens`, in a random case that fails without the fix of H14 too.
- **Symptom.** A battery still gave 2000 W for the last dip when a smaller response began. An owner's limit cut that to 500 W, and when the limit lifted it went back to 2000 W (promise 5).
- **Cause.** A released response may only fall, but its remainder in the next dip had no such rule.
- **Fix.** A limit lowers the remainder for good.
- **Test.** `device.TestWhatIsLeftOfTheLastResponseNeverRisesAgain`, which failed before.
- **Run again.** The failing case passes, and 1,500 more.
- **Cost.** None.
- **Attacked.** By reading, and by running its test. Nothing was found.
