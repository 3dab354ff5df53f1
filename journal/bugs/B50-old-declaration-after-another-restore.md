# An old declaration answered for the time that a later restore forgot

- **Status.** Mended.
- **Found by** a tester of the fix of B24, on real processes.
- **Symptom.** After a restore, 0.45 MW was declared for the whole day. Then came a backup, a contract of 0.30 MW, a dip and another restore. The dip was closed as `declared`, against 0.45 MW, with a pay factor of 0.00. With a declaration that ended when it was made, closing was refused.
- **Cause.** A declaration counted in any forgotten time, even one that was forgotten after it was made.
- **Fix.** It is cut to end with the last forgotten time that it meets.
- **Test.** `fleet.TestADeclarationSaysNothingOfATimeThatIsForgottenLater`, which failed before.
- **Run again.** On five real nodes the second dip's contract is assumed, and closing is refused.
- **Cost.** If a clock is put right afterwards, the end of the forgotten time may have to be declared again.
- **Attacked,** only by reading and by its test. A backup that holds a declaration was made after it, so a restore forgets only later time. Nothing was found.
