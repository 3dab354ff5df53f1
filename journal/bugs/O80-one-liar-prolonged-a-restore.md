# O80: one lying home could make a restore wait an hour

- **Status.** Mended.
- **Found by** a tester of the fix of O2, at 4d88106.
- **Symptom.** The lease went from 12 s to 30 s after a backup, and 4% of the homes lied. On real processes the restored cluster still raised no share after 120 s, when the trial ended. With no liars it learnt for 34 s, and with no longer lease for 17 s.
- **Cause.** A tenth of the homes had to name a longer lease, and the honest ones did. The shard then waited for the longest that any one had named ([O2](O2-lease-lengthened-after-the-backup.md)).
- **Fix.** It waits for the last moment that a tenth of the homes that are heard have named. A fifth of any half know the true horizon, so that is late enough.
- **Test.** `shard.TestAFewLiarsDoNotProlongARestoreThatWaitsForALongerLease` fails without it, with one liar. O2's tests, in the shard and in virtual time, still pass.
- **Run again.** The same script on real processes: it learnt for 33 s.
- **Cost.** A shard's snapshot has a new field for each home. While it waits for a longer lease, each entry looks through the roster. In the cases that are open in O2, a lease that under a tenth of the homes know is no longer waited for by luck.
- **Attacked,** by reading only. No harm to promise 5 was seen where O2 is mended: once half are heard, a fifth of them name the true horizon or a later one, and the wait never gets shorter. The new field is in the snapshot, and each inquiry clears it.
  What the cost calls luck needs two lengthenings, or homes with no horizon, and then an accepted loss or one of O2's open cases. One home that named the longest lease was then enough, and now a tenth must.

## After an accepted loss

- **Symptom.** The shard did not wait for half of its homes, so two liars among the first twenty that it heard were a tenth, and it learnt for as long as they said. This was found by reading, and shown by a test of the shard. It was not run on real processes.
- **Fix.** A shard that has lost entries now waits for half ([O90](O90-loss-forgot-a-longer-lease.md)). In the epoch's other shards, until half are heard, the word of a tenth holds only while they are a tenth.
- **Tests.** `shard.TestTwoLiarsThatAreHeardFirstDoNotProlongAnAcceptedLoss` fails without it, in both cases. `TestTheOnlyHomesThatAreHeardAfterALossAreBelieved` holds that the wait is kept while nobody else is heard.
- **Cost.** None in the formats.
- **Attacked,** by reading only. Nothing was found. No liars were played.
