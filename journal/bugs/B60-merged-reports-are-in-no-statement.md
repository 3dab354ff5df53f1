# Reports that a home merges are in no statement

- **Status.** Open, and cannot be cured with a disk of any fixed size.
- **Found by** the review of 4872d94, as a claim that the documents took back.
- **Symptom.** A home with over 1,024 unsaved reports merges those with the least energy. The merged report is saved with its energy, and its records say `unplaced`, so those events are settled short (promise 10).
- **Proof.** A home that is cut off for *n* dips must keep each one's energy to within 2%, which is at least a bit for each. For a disk of *b* bits and *n* over *b*, two histories that differ in some event leave the same disk. The cluster has heard nothing else, so it settles one of them wrongly.
  Sharing the merged energy out would only be a guess, and would pay for false trips. A home that stops responding when it is full would break promise 1.
- **How far it reaches.** The bound can be moved, but not removed. It is over three years of events with no check-in, or a faulty sensor, whose false trips are merged first (`device.TestAFlappingSensorCostsARealDipNothing`).
  An event is over 2% short only if such homes gave over 2% of it. No energy goes unreported, and `prearm strays` lists it.
- **Test.** `device.TestEveryDipHasItsOwnReportHoweverLongAHomeIsCutOff` is expected to fail.
- **Attacked,** by reading. The proof holds for any fixed disk. The 1,024 is a choice, as the page says.
