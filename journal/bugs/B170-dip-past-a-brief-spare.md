# A first fix of B124 lost a dip that used to be taken

- **Status.** Mended. The fix that caused it was taken out.
- **Found by** a tester of that fix, in virtual time.
- **Symptom.** A meter kept dips at 16 and 33 s, and a spare that was 17 s slow ran from 28 to 33 s. Both dips were set aside, though there was room for them. Of 600 mixes, six went from right to wrong.
- **Cause.** The rule for [B124](B124-slow-spare-leaves-no-room.md) needed a dip to end before the spare's run did, and refused one that lay past it.
- **Fix.** That rule is gone. [B161](B161-two-dips-beside-a-wrong-spare.md)'s fix refuses a post only if its events would be wrong.
- **Test.** `refmeter.TestADipPastTheEndOfABriefSlowSparesRunIsAnEvent`, which fails with that rule.
- **Run again.** All six mixes are right.
- **Cost.** None beyond B161's.
- **What failed.** An exception for dips past the spare's run mended only two of the six.
