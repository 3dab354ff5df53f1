# A share that shrank in a dip fell far below its new size

- **Status.** Fixed, with [a slow release](#a-slow-release) too: see [shrinking beside responses](../shrinking-beside-responses.md). Both tests keep their assertions. The rest of this page is from before that.
- **Found by** the promise check's `blocks` trial, on real processes, with seed 1703485 at efc0263.
- **Symptom.** Under droop, a block shrank a region from 1,000 to 600 kW just before the release, and three nodes were out for the next 2 s. The region then fell to 92.7% of its new share, for about a second.
  In virtual time, with a lease of 24 s and 3 s without a majority, it fell to between 30% and 68%, for about a second.
- **Cause,** traced. While responses exceed their homes' plans, other plans are cut to make up for that (`Budget.UnplannedResponses`). After the release the shard still counted the responses of the homes that it had yet to hear, though under droop those had ended too.
  So it cut the plans of the storm's homes, from 153 to 50 kW of a share of 150 kW, and refilled them when it recalled them a second later. Without the outage that is over within the time that a dip excuses.
- **Fix.** A home that reports its release under droop is not cut for the others' responses (`Shard.heraldsRelease`), unless static ones are among them. It is still cut to fit the share, and raised only under the ceiling.
- **Test.** `virtual.TestAShareThatShrinksInADipIsWholeThoughTheStormIsLate` fails without it.
- **Run again.** The `blocks` trial held on real processes with seed 1703485, once. Twelve variants in virtual time, with two depths, three times of the change, and three or all nodes out: the least was 96%, which is within one rating of 97%.
- **Cost.** If frequency stays so near the release that only some homes are released, their plans are cut one check-in later than they were.
- **Attacked,** only by its author. With frequency held within 3 mHz of the release for a minute after the change, with and without a cut, promise 5 held in six plays.
  In the three or four of those at 49.85 Hz or just over, the region fell short, before the fix too: homes that are not yet released go on counting as responses.
- **Attacked** by a tester, on real processes. Frequency rested at 49.851 Hz for 45 s after the change, and then fell to 49.5 Hz. Promise 5 held, and that dip got all that was reported.

## A slow release

- **Symptom.** In that run the region could deliver only 82% of its new share, and 85% before the fix. The report showed it. In virtual time it was short for a few seconds at a time, in the 12 s after frequency came to rest. At 49.849 Hz, and at 49.853 Hz, it kept 96%.
- **Cause,** by reading. Plans are cut to make room for the responses of homes that are not yet released. Noise then ends those responses one by one, each at once, and the room is refilled only at later check-ins.
- **Test.** `virtual.TestAShareThatShrinksInADipIsWholeThoughTheReleaseIsSlow` was expected to fail.
- **What failed.** We cut no released home's plan for others' responses under droop, at any check-in. Of four plays between 49.8501 and 49.8515 Hz, two were whole and two still fell to 86% and 88%. Without it all four fell short.
  It also leaves the region over its new share for as long as those responses last, so it is not in.
