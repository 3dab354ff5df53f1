# R4004: a shard's loss dated enrolments at the recovery

- **Status.** Mended.
- **Who found it.** A tester of the leads, on real processes.
- **How it showed.** Five silent homes were enrolled before a dip, and five after it. Their shard lost that time. All ten became `membership_unknown`, and `enrolled_since`, by which a thief's devices are revoked, listed all ten for five.
- **Cause.** The fleet group gave the orders again, with the times at which they had been obeyed. Revocations and moves took that date, and enrolments did not.
- **Fix.** An enrolment takes it too, if it lies in a lost time. That gap then no longer hides the home's membership, though any other still does. If the receipt came after the gap, the date stays unknown.
- **Test.** `TestAShardsLossKeepsTheDatesOfItsEnrolments`.
- **Cost.** The date is that of the fleet group's receipt, which comes a moment after the enrolment.
