# Reports that a home merges are in no statement

- **Status.** Said, since it cannot be cured with a disk of any fixed size: the record says `unplaced`, and `prearm strays` lists the energy. [Some of it is still open](#still-open).
- **Found by** the review of 4872d94, as a claim that the documents took back.
- **Symptom.** A home whose backlog is full merges those with the least energy. The merged report is saved with its energy, and its records say `unplaced`, so those events are settled short (promise 10).
- **Proof.** A home that is cut off for *n* dips must keep each one's energy to within 2%, which is at least a bit for each. For a disk of *b* bits and *n* over *b*, two histories that differ in some event leave the same disk. The cluster has heard nothing else, so it settles one of them wrongly.
  Sharing the merged energy out would only be a guess, and would pay for false trips. A home that stops responding when it is full would break promise 1.
- **How far it reaches.** The bound can be moved, but not removed. With no check-in, it is reached after nearly seven years under `static`, but after about 11 weeks under FCR-D, at a hundred events a week. Both figures are calculated. It is also reached by a faulty sensor, whose false trips are merged first (`device.TestAFlappingSensorCostsARealDipNothing`).
  An event is over 2% short only if such homes gave over 2% of it. No energy goes unreported, and `prearm strays` lists it.
- **Test.** `device.TestAReportOfSeveralDipsSaysHowMany` and `apiserver.TestAMergedReportLeavesItsRecordUnplacedAndIsListed` demand those words. They replace a marked test.
- **Attacked,** by reading. The proof holds for any fixed disk. The 1,024 is a choice, as the page says.

## An attempt: keep as many reports as the disk holds

[`long-backlog.patch`](../../experiments/variants/long-backlog.patch) bounds the backlog by 240 KiB of the agent's flash, and not by a count. Every report gives up its points of power before any is merged.
**The marked test passes** with its assertions unchanged, but only because it stops at 1,025 dips. Merging begins at about 4,250.

`device.TestWhatALongBacklogCosts`, in the patch, lets a sensor flap while its home is cut off. The home then comes back to a real shard, and answers a real dip two minutes later.

| false trips | reports kept | bytes in each write | unsaved after the real dip | 12 hours later | the real dip's report waits, at that rate |
|---|---|---|---|---|---|
| as shipped, 1,025 to 5,000 | 1,024 | 48,000 to 51,000 | 0 | 0 | under 5 s |
| 1,500 | 1,500 | 72,000 | 0 | 0 | under 5 s |
| 2,000 | 2,000 | 97,000 | 361 | 311 | 4 days |
| 3,000 | 3,000 | 142,000 | 1,301 | 1,251 | 13 days |
| 5,000 | 4,249 | 169,000 | 2,422 | 2,365 | 21 days |

We had guessed that the disk sets the bound. The cluster's quota does (promise 8): it takes about 1,650 such reports at once, and then about 100 a day. Reports are saved in order, so real dips wait behind the false trips.
Spilling to more files was not built, since it could only lengthen that wait.

**It was not kept.** It helps a home that is cut off for over three years under `static`, and delays by weeks the pay of one whose sensor flapped for a few hours.
A bound of 1,500 would delay nothing for reports as brief as these, but only moves the bug. The patch also writes a state that earlier agents refuse, and fails `TestAFullBacklogLosesNoActivationAndNoEnergy`, which expects the merge at 1,024.
The product gives no figure that it does not know: the records of merged reports say `unplaced`.

## Kept: one more report for each day

Under `static`, real dips come less than once a day, and false trips far more often. So the backlog has room for 1,024 reports, and one more for each day that its oldest has waited, up to 2,048.
Each further report takes the room of twelve points of power, so the state still fits the agent's flash. A sensor that flaps for hours gains no room, and delays nothing.

`device.TestYearsOfRealDipsEachKeepTheirOwnReport` has six years of 300 dips. Before, 777 were merged. Now each is saved: all but 127 at once, and those within two days, as the quota allows.

- **Cost.** Beyond 1,024 reports, more of them keep only their mean power. An earlier agent refuses a state with over 1,066.
- **Why no further.** The state is written whole, in at most 256 KiB. Any larger bound falls to the proof above.

## Still open

A home that is offline for over 1,024 dips merges reports, and those are in no statement. The bound is the size of one file, and not of the disk. `device.TestAHomeThatIsOfflineForManyDipsKeepsAReportOfEach` shows it, and is marked as expected to fail.
