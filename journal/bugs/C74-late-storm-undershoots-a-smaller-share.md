# A share that shrank in a dip fell far below its new size

- **Status.** Mended.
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
