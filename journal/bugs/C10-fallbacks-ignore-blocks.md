# Enrolment ignored booked blocks

- **Status.** Mended.
- **Found by** the review of 4872d94.
- **Symptom.** Homes that were enrolled beyond a region's expected number took its fallbacks to 40% of a smaller, booked share. The limit is 20%.
- **Cause.** A shard sized fallbacks by the share of the moment.
- **Fix.** An entry that enrols carries the shard's part of the least share in the schedule, and the shard hands out no fallback beyond a fifth of that.
- **Tests.** `apiserver.TestFallbacksKeepToAFifthOfEveryBookedShare`, which failed before.
- **Run again.** That is the review's case, with the sum read before the block begins.
- **Cost.** The format: one more number in such an entry. The bound is each shard's own, and is that of the schedule in force when the entry is made.
- **Attacked.** A tester of this fix ran the review's case again, as a test, and read the change. Nothing was found; a booking that races an enrolment was not tried.
