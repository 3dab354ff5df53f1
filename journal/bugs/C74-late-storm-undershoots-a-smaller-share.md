# A share that shrank in a dip fell far below its new size

- **Status.** **Open.** No fix has been tried, and the cause is not confirmed.
- **Found by** the promise check's `blocks` trial, on real processes, with seed 1703485 at efc0263.
- **Symptom.** Under droop, a block shrank a region from 1,000 to 600 kW just before the release, and three nodes were out for the next 2 s. The region then fell to 92.7% of its new share, for about a second.
  In virtual time, with a lease of 24 s and 3 s without a majority, it falls to between 30% and 68%. How long that lasts was not measured. At ad17c4c it fell about as far, so no recent fix caused it.
- **Cause,** by reading. The first homes of the storm are cut to nothing while the others' old plans still fill the ceiling, and are refilled only once those have been cut too. Without the outage that would be over within the time that a dip excuses.
- **Test.** `virtual.TestAShareThatShrinksInADipIsWholeThoughTheStormIsLate` is expected to fail.
