# A kept dip in which a spare began was dated by two clocks

- **Status.** Mended, unless the spare is so slow that there is no room: see [B124](B124-slow-spare-leaves-no-room.md).
- **Found by** a tester of the fix of [B110](B110-kept-dip-refused-after-a-spare.md), whose page had it as a cost.
- **Symptom.** A dip of 10 s was an event of 13 s if the spare's clock was 3 s fast, and a sound fleet's pay factor was 0. If it was 3 s slow, the event had 7 s, and a tenth of the energy was not paid.
  Both statements said `measured`, with nothing `unmeasured`.
- **Cause.** The start of the dip filled the hole by the first meter's clock, and the rest was there by the spare's.
- **Fix.** The start is moved to the spare's clock, by their readings of the nodes' clocks. So is a dip that ended within 5 s before the spare began, or at times that a slow spare has used.
- **Test.** `refmeter.TestAKeptDipInWhichASpareBeganHasItsLengthWhateverTheSparesClock`, which fails without it.
- **Run again.** On real nodes with 600 simulated homes, and both meters played through the API, each event has 10.0 s, and no report is unplaced or missing.
  The errors were 2.9% and 3.3% on a busy machine, against 1.9% for a dip that one meter saw. The cause of that difference was not traced.
- **Guards.** The 94 kept clock and reboot schedules pass in order 1.
- **Cost.** The event is as wrong in UTC as the spare's clock was. Clocks within 0.5 s are taken to be alike. By reading, a dip that is cut between two posts of 5,000 samples, or whose meters share no node's clock, is still dated by both.
- **Attacked.** On real nodes, with both meters played through the API. The length was right with a spare 3 s fast or slow that began in the dip, one 20 s fast that began just after it, and a cut in mid-dip.
  It was wrong for a dip just after the cut, and in virtual time the fix could stop a meter: [B150](B150-kept-dip-just-after-the-cut.md).
