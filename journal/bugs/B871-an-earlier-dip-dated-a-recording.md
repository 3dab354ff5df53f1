# B871: an earlier dip's reports dated a later recording

Fixed.

- **Found by** a tester of [B8](B8-dip-with-a-refused-date.md)'s fix, on real processes.
- **Symptom.** The meter was off in one dip. It was then cut off with its homes, kept a like dip and a deeper one, and was back before they were. Its recording was imported 46 s early. That made a false event with a pay factor of 0, left both dips with no event, and ended the alarm. With the homes connected it was refused.
- **Cause.** Only one time fitted, since the homes had yet to report the true one. Only the recording's first dip was compared.
- **Fix.** A home counts only if it has checked in since the last time at which the dips can have ended. Most homes must also have reported each later dip that no sound sensor can miss.
- **Tests.** `apiserver.TestAnUndatedDipIsNotTakenForAnEarlierOneWhileItsHomesAreAway` and `settlement.TestTheHomesMustHaveSeenEveryDipOfAnUndatedRecording` failed before.
- **Cost.** Dating waits for most homes' next check-in, and reads every roster. A recording of over 16 events must be imported by hand.
- **Not tried.** Homes that have checked in, but have yet to send all of their reports. Nodes whose wall clocks are far from the meter's.
