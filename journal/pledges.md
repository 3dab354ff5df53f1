# Restarting while two nodes are down

**Today** a replica that has reached only two others for 0.5 s *pledges* to deal with those two alone. If it then restarts, even with an old disk, their word is its census, and it votes again after the usual 1.1 s. A node whose whole disk is empty still waits, since it takes the fleet config only from three peers.

[Notes](notes.md) have since taken over every restart but one after a loss of power. That page answers the objections to a mark in tmpfs below, and says why pledges stay.

**The problem.** With one of three sites lost, many groups have three seats. A restart of one more node stopped them until an operator ran `cluster decide`: on 15 nodes, the reserve stayed at 68% for six minutes.
The [census](census.md) must wait, because of this history: A and B are down, and C restarts. A, B and C may have saved a report that D and E never saw, and C's disk may be older than that report ([N14](bugs/N14-two-failures-while-a-seat-moves.md)).

**Options.** We chose by argument, and built only the last.

1. *A mark in tmpfs,* rewritten at each sync, that says how far the disk has got. It does not survive a reboot or a new container, which is what most restarts are. And a machine that is started again after its node has run elsewhere has a mark that matches its old disk.
2. *A counter in a TPM, or at a sixth site.* Many clusters have neither.
3. *Tell peers each position before acknowledging it.* That is a second round for every commit, and D and E are exactly the peers that may not hear.
4. *Rule the history out beforehand.* C knows that A and B are gone long before it restarts.

**The rules** (`internal/cluster/multiraft/pledge.go`).

1. C stops dealing with all but D and E. It then tells both its term and last entry, and again each second. They keep that in memory only.
2. A restarted C that hears the same pledge from both takes as its barrier the highest of the pledge's, D's, E's and its own.
3. Before C deals with a third node again, one of the two must have forgotten the pledge. The operator's word that one is stopped will do, if it comes after the last renewal ([why](second-readings.md)).
4. Each start of a replica has a random number. A witness shows a pledge only to the first new number that asks.
5. A witness takes a pledge only with the token from its last answer.

**Why it holds.** What C voted for or acknowledged before it last spoke to a witness is in the pledge. Anything later was sent by D or E, or was C's own and needed both. They have not restarted, or they would have no pledge, so their state covers it.
So the barrier is as high as C's whole memory, which is all that the census asks. Rule 3 keeps that true when A returns. Rule 4 covers a run of C in between, which is bound by nothing: any census that let it vote asked D or E, and used the pledge up there.
Rule 5 stops a delayed message from bringing a pledge back. No timer matters to safety.

| taken out | the test that fails |
|---|---|
| rule 1, dealing with no other | `TestAPledgedSeatSavesNothingWithoutItsWitnesses` |
| rule 1, the last entry | `TestAPledgeTellsOfWhatTheWitnessesLack` |
| rule 2, both witnesses; rule 3, the last renewal; rule 4 | `TestAPledgeThatHasEndedExcusesNoCensus` |
| rule 5 | `TestAPledgeThatComesLateIsNotHeld` |

**What it costs.** Some availability is traded, as N14's proof says that it must be: not *every* three can always commit. If A and B were only cut off, and come back within about 0.2 s of both D and E going, C cannot take its pledge back.
The group then waits for D or E, or for the operator to declare one stopped. We judge that far rarer than a restart during an outage. A returning node waits up to 0.2 s longer for its first entries.

**Not covered.** A node that goes down within 0.5 s of the loss or of its own last census, and two restarts at once. Those wait, and `prearm status` says when a restart would.

## How soon to pledge

At first a replica waited 5 s, so that brief cuts would bind nobody. A restart 1 s after a site's loss then stopped its groups until the site was back. No timer matters to safety, so we played both, in virtual time:

| does the group go on? | after 5 s | **once the two count as down, after 0.5 s** |
|---|---|---|
| two fall silent, and a third restarts 0.3 s later | no | no |
| 0.5, 0.6, 0.7, 1 or 4 s later | no | yes |
| 5.2 s later | yes | yes |
| two are cut off for 0.3 s, and then at once two others | yes | yes |
| for 0.8 or 3 s, and then at once two others | yes | **no** |
| for 6 s, and then at once two others | no | no |
| any of those cuts, with 0.1 to 1.1 s between them | yes | yes |

We chose the second. It gives up a window of under 0.1 s after a brief cut, and gains one of 4.5 s just when a failover is likeliest to crash a node.

**What we had not foreseen:** on slow links, seats now pledge when nothing is down, and [did so in a ring](bugs/N270-pledges-in-a-ring.md). The 5 s had hidden that bug.

**Why not zero.** Two nodes that have been silent for a moment cannot be told from two that are slow. Until then any three must be able to commit, so [N14's proof](bugs/N14-two-failures-while-a-seat-moves.md) holds. Two ways round it were weighed again, and not built:

- Commit only once a fourth seat has *received* the entry, unless pledged. Every commit would wait for the farther site, and each site's loss would stall all groups for 0.5 s.
- A mark in tmpfs, which peers vouch to be the last run's. That answers the second objection above. But a virtual machine that is reverted with its memory, and whose node is then restarted, has an old mark of that very run. Today that is safe.
