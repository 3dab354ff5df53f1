# Record what was done to the rosters, and replay it

## The problem

Recovery repeated commands. A repeat has the date of the repeat, so every reader then had to guess what had been true in between.
Testers of the operator's tools found one wrong statement after another in that guess: [O1041](bugs/O1041-a-forgotten-move-costs-two-regions-their-pay.md), B1212, B1213, B1340, B1341, B1343, B1371, B1480, B1481 and [B1520](bugs/B1520-a-revision-from-before-a-repeated-change-closes.md).
Each fix added a rule, and most rules brought the next bug. By format 3 there were three mechanisms:

- The fleet group kept its latest orders in its state, under three bounds, for a shard that had lost entries. Older ones were lost ([K1](bugs/K1-a-shards-loss-undoes-a-revocation.md)).
- A statement worked out a mover's region from the eras in its report, their order, their precision, and what other homes had heard.
- Closing compared a revision with the books field by field, and knew of two changes to a roster: a disowning, and an arrival.

## What was built

**The annals.** Each order that a shard has obeyed is filed in the fleet group's history, on disk, with its place and its date. A shard's last order is its cursor.
In each new epoch the leader asks for that, finds it by a binary search, and gives the shard what follows. An empty order ends the replay. Until then no statement closes.

**A copy of the audit log is the annals of what the fleet group itself has lost.** The log now records each home's arrival. `device confirm` gives the cluster the copy's moves, and the fleet group takes each home through them in order.
A date travels apart from the change that it dates. So it does not matter whether the operator had already repeated the change by hand: the shard moves the date back, and notes the entry that did, so that earlier revisions keep their bytes.

**Closing by digest.** The books count the corrections that can reach back: a disowning, a link of clocks, and any order once something has been forgotten. If there has been one since a revision was begun, closing settles again and compares digests.

## The options

| question | option | verdict |
|---|---|---|
| where the orders are kept | in the state, with no bound | Measured for K1: a snapshot took 267 ms in place of 26 with 500,000 homes |
| | **in the history, by shard and number** | Chosen. After 90,000 enrolments, revocations and ratings the state is under 20 kB. Format 3 kept up to 6 MB, and had dropped more than half of them |
| what `device forget` must reach | rewrite a page | No: replicas compare hashes of their histories, and incremental backups rest on them |
| | a key for each device, which is then destroyed | That puts a secret for each home in the state |
| | **keep tags and salvaged reports out of the pages** | Chosen. The state has each home's last tags, and the latest reports. Names stay in the pages, since the audit log already has each revoked home's |
| a shard that lacks a revocation ([B1003](bugs/B1003-a-loss-misdates-moves-and-revocations.md)) | grant nothing until the replay | Measured before: with the fleet group away, a region fell to 0% where it kept 77% |
| | list every revocation in the fleet config | It grows for ever, and every change of the config is written on every node |
| | **list each shard's latest 250, and one mark for the rest** | Chosen. A shard that lacks some of the 250 answers all its other homes. Only one that lacks more answers nobody |
| when a home arrived | when its move began, which older logs have | Wrong for a dip in between, since a home gives up its share at a check-in, and not while it responds |
| | **a new line in the audit log** | Chosen. A move in an older copy is replayed with no date |
| a move with no date | guess from the report's eras | Deleted, with about 150 lines and a read of every joint shard. It was right in most runs, and five bugs came of the rest |
| | **say `region_unknown`, unless the plan's curve names the product** | Chosen. The curve is no guess, and it decides exactly where the score depends on the region |
| closing | always settle again | A late report would then stop every closing, and each would take twice as long |
| | settle again from the same reports | It needs two cuts in each query. A late report now stops a closing only if there has been a correction too, and "settle again" is then still true |
| | **settle again only after a correction** | Chosen. Settling does no more than before, and an ordinary closing no longer reads every roster for disowned homes |

## Wrong guesses

- **That every input could be hashed.** Each reading of a clock moves the times of a contract's changes by a few milliseconds. Rounded to the second, they would still flip now and then. What was sold is compared with a tolerance, and the digest covers the figures.
- **That the date could travel with the move.** A backup can hold a move that is half done, which then finishes by itself before any copy is read. An operator can also be first.
- **That [O1040](bugs/O1040-a-movers-reports-are-listed-twice.md) needed each export in the annals.** No time of an export tells a deleted report from one that came late and was lost. But the old shard still remembers what it saved, and forgets what it has lost. Readers now ask it.
- **That a replayed move could keep the rule for ratings.** The moves now come before the operator repeats a raise, so a home that moved after the dip has the raise only in its later shard. Any stay that was noted after the gap lends its rating.

## The cost, and what is left

- By its encoding, an enrolment takes about 80 bytes more on each of the fleet group's seats, and in each full backup. That is about 500 MB for six million homes. It was not measured at that size.
- Each revocation is a new fleet config.
- With no copy of the audit log, a forgotten move is now `region_unknown` under its old region, where the guess was usually right.
- A home that was moved and then revoked cannot be moved again. Its record says `region_unknown`.
- Ratings, exclusions and later enrolments are still repeated by hand, since the audit log has no keys, and names only the first device of an edit.
- For a week after a forgotten time, a move by hand is logged as "perhaps again", so a second disaster replays it with no date.
