# B1003: a loss in one shard misdates moves and revocations

Open.

- **Found by** a tester of the cluster and the reserve, on nine real nodes at 1b2866d4.
- **Symptom.** Six homes were moved to coast, and four of its own were revoked, before a dip. Coast's shard then lost that time. A new revision booked all six under north. All four revoked homes, which had gone on following their fallbacks, had their reports saved, and 444 J was paid. With nothing forgotten, neither happened.
  In a run with random faults, one list of devices just after such a loss had tags older than confirmed ones.
- **Cause.** `Shard.adopt` and `revoke` give a repeated order the present time, and not that at which it first took effect. And the shard serves check-ins and reads before its lost orders have been repeated.
- **Test.** None yet.
