# A kept dip just after the cut was still dated by two clocks

- **Status.** Mended, but for a slow spare ([B124](B124-slow-spare-leaves-no-room.md)), or two dips in one cut ([B161](B161-two-dips-beside-a-wrong-spare.md)).
- **Found by** a tester of the fix of [B123](B123-one-dip-by-two-clocks.md).
- **Symptom.** On real nodes, a dip of 10 s began a second after the meter was cut off, and a spare that was 3 s fast began in it. The event had 13 s, and a sound fleet's pay factor was 0. With the clocks alike it was 1.
  In virtual time the fix of B123 also did harm. A spare was 8 s slow, so its clock was stepped to get the dip taken. The first meter lost an answer, and a later dip was no event.
- **Cause.** A dip within 2 s of the earlier run was never moved, though there is room to move it forward. And a post that was sent again was compared only with the spare's last run, whose clock is not the one that dated the dip.
- **Fix.** Such a dip is moved forward if the post shows the calm before it. A post that is sent again is compared with each of the spare's runs that began near it.
- **Test.** `refmeter.TestAKeptDipJustAfterTheCutHasItsLengthAndHoldsBackNoLaterOne`. Each of its cases was seen to fail without the fix.
- **Run again.** On real nodes, twice, the event has 10.0 s. The errors were 2.9% and 3.2%, so the pay factors were 1 and 0.96. The 94 kept clock and reboot schedules pass in order 1.
  Of 210 mixes in virtual time, most of them near the cut, 75 were wrong without B123's move, 44 with it, and 34 now. Each of those has a slow spare, and none got worse by this fix.
- **Cost.** As B123's.
- **Attacked.** Its first case has 10.0 s on real nodes. In virtual time, 600 mixes of two dips in a cut were played, each with and without lost answers. Many had a spare that was out, or stepped its clock, by just the time between the dips.
  Comparing a repeated post with each of the spare's runs made none of them worse, and no distinct dip was seen to be dropped by it. By reading, it acts only on samples that the meter has sent before.
  Moving a dip forward did harm: [B160](B160-dip-moved-after-its-start-was-taken.md). What is left is not only a slow spare: [B161](B161-two-dips-beside-a-wrong-spare.md).
