# A long entry deposed its leader, again and again

- **Status.** Fixed.
- **Found by** `TestUnevenSchedules/4`, under order 1.
- **Symptom.** On links of about 1 MB a second, enrolling 2,000 devices failed. The fleet group elected a new leader every 0.9 s, until the request gave up.
- **Cause.** An enrolment is one entry of the fleet group's log, and this one took half a second to reach a follower. Probes waited behind it, so three followers took the leader for lost. The request was repeated at the next leader.
- **Fix.** While parts of a long message are coming from a node, its probe gets the whole of its timeout, 1 s. A node that is dead sends no parts, so its successor is elected as soon as before.
- **Longer entries.** They are [paced](N250-a-large-enrolment-on-slow-links.md), and the fleet group compresses its entries as shards do. This seed, N250's and four others now enrol with no election.
