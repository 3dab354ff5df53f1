# Renewals go through the log

**Today** every renewal is committed to the log, and no leader answers from memory. For a time renewals were abridged to about 4 bytes each, [which lost saved reports](calm.md#why-abridging-lost).

**Problem.** Calm is 12,000 renewals a second, each written to five disks. A leader that held a lease on its leadership
could answer them from memory.

We built the half that saves (`experiments/variants/lease.patch`): in calm the leader answers everything from its own
state, and logs an empty entry twice a second. It is unsafe, and so an upper bound. 240,000 devices, seconds 60 to 100,
three clusters of each kind at once on one machine:

| the whole cluster | in the log | under a leader's lease |
|---|---|---|
| cores | 0.91, 0.91, 0.90 | 0.83, 0.84, 0.85 |
| disk writes, MB/s | 3.29, 3.20, 3.19 | 0.44, 0.44, 0.44 |

**Chosen: the log.** We expected to save half the CPU, and saved 7%: renewals already share [one entry a beat](calm.md).
The disk is the real gain, 55 GB a node a day down to 8. But 55 GB is 20 TB a year, which a server's disk bears.

**What the other half would be.**

- A new leader would not know which plans were renewed. It must keep every share in the ceiling for a whole lease more, and
  relearn the floor from check-ins, over 20 s. Now capacity is back 0.3 s after a kill.
- Versions could not come from the log. A leader would reserve ranges of them, and the next skip past.
- A paused leader must know that its lease is over before it answers. That makes promises 2 and 3 rest on one more clock.
- Changed terms must still be logged, against a state that the followers no longer share. Replicas could not be compared.
