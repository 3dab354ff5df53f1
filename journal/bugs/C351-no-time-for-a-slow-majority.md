# The checker gave a slow majority no time to take a change

- **Status.** Fixed, in the checker.
- **Found by** the audit at f2164a04, in `TestSlowSchedules/134`. It then failed 34 of 36 free runs.
- **Symptom.** `overshoot` at 17.03 s, which is one lease after the operator began to ask for a smaller share. The API confirmed that at 17.46 s.
- **Cause.** A change's lease counts from the call, unless a majority is lost in the call's first second. Here two nodes were cut off, and one of the other three took 1.55 s for each sync.
  The call began at 5.03 s, had its turn at 6.6 s, and had heard the shards at 10.8 s. It needed three more commits, but a third node had been killed at 10.49 s.
  Five commits in turn take at least 7.75 s on that disk. Until the confirmation, the old contract was the one that was sold.
- **Options.**

  | option | verdict |
  |---|---|
  | have the API skip its first reading of the shards | not built. Four commits take 6.2 s, which is still too long, and that reading spares shards from proposals that cannot be recorded |
  | count a slow disk as a node that is down | too loose: three slow disks would excuse any delay |
  | begin the call's first second ten syncs later | our first fix. A second reader showed that nodes which were down one after another then passed for a lost majority |
  | **prolong that second while every majority is slow, by ten syncs at most. Three nodes must then be down at once** | chosen |

  Ten is for five commits, each of which may wait for a sync that has just begun. A slow disk alone excuses nothing.
- **Tests.** Five doctored histories with a slow disk still break `overshoot`, and one must not. The schedule is kept, and passes under orders 1 to 5, and in 18 free runs.
- **What is left,** by reading. A majority that stays this slow for a whole lease could miss the checker's limit with no node lost. No schedule has shown that.
