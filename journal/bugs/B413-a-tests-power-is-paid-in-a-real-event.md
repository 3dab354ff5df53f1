# B413: a test's power is paid and scored in the real dip that ends it

Open. No time yet.

- **Found by** a tester of the books.
- **Symptom.** A dip to 49.88 Hz ended a prequalification test. Its statement had 9.6 MJ, where 0.61 MJ was asked, and a pay factor of 0.
- **Cause,** as read. `Device.play` and `stopTest` begin the real activation while the test's power runs on, and its report counts all of that.
- **Test.** `device.TestATestsPowerIsNotPaidInTheDipThatEndsIt` is expected to fail.
