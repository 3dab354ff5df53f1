# A long dip that a meter kept was posted in parts, which were misstated or refused

- **Status.** Mended for a dip that one post can hold. **Open** for one of over 80 minutes, or on a line too slow for it.
- **Found by** a tester of the fix of [B161](B161-two-dips-beside-a-wrong-spare.md). It is older than that fix.
- **Symptom.** On five real nodes with two real meters, and all clocks right. One was cut off through dips of 200 and 50 s, and a spare ran for 6 s in the second. Its backlog was not taken: 11 s after the cut there was one event, of 5 s, and all 200 reports were strays.
  In virtual time, a dip of 300 s beside a spare with a wrong clock became two events, or was 3 s short with no error.
- **Cause.** A post had 5,000 samples at most, which is 250 s of dips, and ended wherever that fell. The cluster compares and fits in only whole dips, and it can wait for the end of one that a spare stopped in.
- **Fix.** A post that would end in a dip goes on through it, and the 5 s after, up to the 100,000 samples that the API takes. If such a post fails after 30 s or more, the next has 5,000, so a slow line still gets on.
- **Tests.** `refmeter.TestLongKeptDipsHaveTheirLengthsBesideASpare`, of which two cases fail without the fix. `TestALongKeptDipIsPostedInPartsOnALineThatIsTooSlowForIt` guards the slow line.
- **Run again.** On real processes, once: both events are right to 0.01 s, with no stray. Of 300 mixes with dips of up to 300 s, 298 are right, and 281 were before. The other two are [B124](B124-slow-spare-leaves-no-room.md)'s open case, with an error and a recording.
- **Cost.** A post can be twenty times as large. A dip of over 80 minutes, or one on a line too slow for it, is still posted in parts, as before.
- **What is left.** On such a line, beside a spare that is 20 s fast, a dip of 300 s becomes events of 250 and 2 s. `refmeter.TestAKeptDipThatIsPostedInPartsHasItsLengthBesideASpare` shows that, and is expected to fail.
  The dip of over 80 minutes is cut by the same code, and was not played. No fix was tried, for lack of time: the cluster would have to hold a dip's parts until its end had come.
- **Attacked.** On real processes, once: the first case, with the spare at another point of the second dip, and the first meter restarted just before the cut ended. Both events were right to 0.01 s, with no stray. Slow lines were not tried.
