# The census: coming back with an old or empty disk

**Today** every replica takes a census at every start, by the five rules below, and votes only afterwards. That is safe with up to two old or empty disks in a group.
It costs 1.1 s at each start, and after a power cut of all five nodes the group waits for all five, or for the operator.

If too few answer, [a note](notes.md) or [a pledge](pledges.md) stands in for rule 2. So what is said below of waiting now holds only after a loss of power.

**The problem.** Raft's proof assumes that a disk remembers. Let three nodes save something while two lag. Wipe one of the three
and lose touch with the other two: the wiped node and the laggards are a majority, and elect a log without it. All three Raft
libraries that we tried lost 240,000 of 240,000 saved records that way (`experiments/engines`).

**Options.**

1. *A new disk is a new voter*, as in Consul and KRaft. A restored snapshot of a virtual machine brings its old id back too.
2. *A recovery command*, as in TigerBeetle. It helps only if the operator knows that the disk is old.
3. *Remove and re-add the voter at every start.* That needs a leader, so a cluster cannot return from a power cut.
4. *Distrust every start*, and ask the others. In a model with 300 random schedules the plain library lost data in 49 and this
   in none (`experiments/census`). We built it.

**The rules** (`internal/cluster/multiraft/census.go`). A vote lives for one second.

1. For 1.1 s after starting, a seat says nothing at all. The time to read the disk [counts](bugs/N281-the-quiet-start-began-late.md).
2. It asks the other four for their term and the end of their log, until one round, of under a second, is either
   - *warm:* three seats that are past their own census answer, and one leads in the highest term among them; or
   - *cold:* all four answer, and at most two of the five disks are empty, damaged or not yet refilled.
3. It raises its term to the highest heard. It neither gives nor seeks a vote in that term or below, or for a log behind the best heard of.
4. A candidate counts votes only together: all asked for, and given, within one second. It asks again for one that [a slow disk](slow-disks.md) has made late.
5. Only `init` and `restore` write a first entry. Five empty disks wait for ever.

**Why it holds.** Whatever was committed, and whichever election was won, took three seats. With at most two disks damaged, a cold
round hears one of the three that remembers; a warm round hears the leader, who has everything. Rule 3 then makes the seat vote as
it would have with its memory whole. Rules 1 and 4 close the gap in time: a vote that it cast before the crash can only have
counted together with votes cast before the census began, so the census sees their term.

**The timing rules had only been argued.** Now each rule is taken out in turn, through the compiler's overlay, and a test must fail
(`PREARM_AUDIT=1 go test ./internal/cluster/multiraft -run Safeguard -v`):

| taken out | what the test sees |
|---|---|
| rule 1, the quiet start | A seat votes, is rolled back, and helps the old leader save a report. The deciding vote arrives after 0.5 s: **the report is lost** |
| rule 4, the expiry of votes | The same, with that vote 1.4 s late: **the report is lost** |
| rule 2, warm or cold | **Two reports are saved as one entry**, in a scripted test and under random faults |
| rule 2, the length of a round | A seat goes by answers from before a minute's suspend. We found no schedule that turns this into a loss |
| rule 3, raising the term | A deposed leader commits, and **the replicas diverge** |
| rule 3, the log | The wiped seat helps to elect a log that lacks saved reports, and **they are overwritten** |
| rule 3, votes in old terms | A second vote in one term, asked for directly |

With all of them in, 2,000 random schedules of 25 steps lost nothing and all recovered: kills, power cuts in the middle of a write,
one-way and two-way cuts that deliver their backlog late, wipes and rollbacks, with snapshots every dozen entries or so. A pause there is
only a cut, since virtual time cannot stop goroutines; real pauses belong to `prearm sim run`.

**What we added to the model's rules.**
- *A vote barrier can outlive its log.* The barrier is the term and the end of the log that rule 3 sets. In a cold start four seats may take their barrier from an entry that only the fifth holds, and that was never
  committed. If that disk then dies, no log reaches the barrier. A seat with no leader and a log below its barrier now takes the census again.
- *A power cut while a seat is moving* would wait for a seat that nobody holds. A seat that all who answer know to be vacant counts as an empty disk.
- *A damaged log* is cut at the first bad entry at start. It then [counts as an empty disk](bugs/N400-a-damaged-log-counted-as-whole.md) until it reaches its barrier, across restarts.

**What it costs.** Every start takes 1.1 s. After a total power cut all five must return. One dead node and two that restart together
wait for the dead one, where plain Raft would go on: that cannot be told from two old disks with the only good copy away.
A waiting seat's status names the node and the reason. The operator may declare a node stopped (safe while stopped and damaged number
two at most) or accept a loss. No timer does so, because a paused leader may still hold old acknowledgements.

**Not covered.** Three lost disks, of which some are old copies that show no damage, can lose data unnoticed. We assume honest syncs, and clock
rates within a tenth of each other. A second process of a node, and a resumed one, have [their own page](one-run-votes.md).
