# A long dip that a meter kept was posted in parts, which were misstated or refused

- **Status.** Mended, in two steps.
- **Found by** a tester of the fix of [B161](B161-two-dips-beside-a-wrong-spare.md). It is older than that fix.
- **Symptom.** On five real nodes with two real meters, and all clocks right. One was cut off through dips of 200 and 50 s, and a spare ran for 6 s in the second. Its backlog was not taken: 11 s after the cut there was one event, of 5 s, and all 200 reports were strays.
  In virtual time, a dip of 300 s beside a spare with a wrong clock became two events, or was 3 s short with no error.
- **Cause.** A post had 5,000 samples at most, which is 250 s of dips, and ended wherever that fell. The cluster compares and fits in only whole dips, and it can wait for the end of one that a spare stopped in.
- **Fix.** A post that would end in a dip goes on through it, and the 5 s after, up to the 100,000 samples that the API takes. If such a post fails after 30 s or more, the next has 5,000, so a slow line still gets on.
- **Tests.** `refmeter.TestLongKeptDipsHaveTheirLengthsBesideASpare`, of which two cases fail without the fix. `TestALongKeptDipIsPostedInPartsOnALineThatIsTooSlowForIt` guards the slow line.
- **Run again.** On real processes, once: both events are right to 0.01 s, with no stray. Of 300 mixes with dips of up to 300 s, 298 are right, and 281 were before. The other two are [B124](B124-slow-spare-leaves-no-room.md)'s open case, with an error and a recording.
- **Cost.** A post can be twenty times as large. A dip of over 80 minutes, or one on a line too slow for it, is still posted in parts, as before.
- **Attacked.** On real processes, once: the first case, with the spare at another point of the second dip, and the first meter restarted just before the cut ended. Both events were right to 0.01 s, with no stray. Slow lines were not tried.

## A dip that no post can hold

- **Symptom.** In virtual time. On a line too slow for one post, beside a spare that was 20 s fast, a dip of 300 s became events of 250 and 2 s. A dip of over 80 minutes was split on any line.
- **Cause.** Each part was taken by itself. The first could settle which clock dated the dip, and leave no room for the rest. Or it was refused until the dip's end should come, which it could not hold.
- **Fix.** The books keep the parts of a long post that ends in a dip, as they were posted. When the end comes and the event is wrong, the whole is taken as one backlog. If need be, what the parts put on the trace is first taken back.
  That is done on a copy, which is kept only if it states the dip rightly. A full post is no longer made to wait for a dip's end.
- **Tests.** `refmeter.TestAKeptDipThatIsPostedInPartsHasItsLengthBesideASpare` was expected to fail, and passes with nothing but its mark changed. Each case of `TestAKeptDipInPartsHasItsLengthWhereverASpareRan` fails without the fix.
- **Measured,** in virtual time only. Of 150 random mixes of dips and a spare on a slow line, 15 were wrong before, 4 with the parts joined, and 1 once a full post did not wait. Of 300, only that one is wrong.
  It is wrong on a fast line too, as it was before, with an error and a recording: a slow spare leaves it no room ([B124](B124-slow-spare-leaves-no-room.md)). A dip of 87 minutes was played once, and is right only with the fix.
- **Cost.** A new field in the fleet group's snapshot, of up to 200,000 samples, which stay if the meter never ends that dip. Until the last part comes the event can be wrong, and an event that the first parts made can be withdrawn.
  If the last part was still refused, the meter's recording lacked the parts that were taken. The meter now keeps those in memory until the stay ends, up to 200,000 samples, and records the whole: `refmeter.TestARefusedDipIsRecordedWholeInAnyBand`. Only one dip is kept so: a second meter's long post takes its place.

The newest change here, made after 5a52152, has not been attacked. It was not run again on real processes.
