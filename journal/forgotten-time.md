# What a restore forgets

A restore, a recovery or an accepted loss takes log entries away, and nothing in the cluster can tell what they said. Each bug below was a guess at them.
The rule is now to wait where waiting is safe, to say "unknown" in place of a figure, and to use no name twice.

## Leases (O2, O64)

A backup knows nothing of a lease that was lengthened after it. 133 to 143% of the contract was once in force.

| option | |
|---|---|
| ask half of the homes, and believe a tenth of those | What we had. It failed when the lease was shortened again |
| also have homes keep a horizon, and grant no longer lease until 60% know of it | What we had next. It failed for backups of under 50 homes, and held a confirmed lease back while homes were away |
| wait out the envelope's lease of an hour | Safe, but after a long outage the fleet has only its fallbacks for that hour |
| **wait out the envelope's lease, and make its default twice the contract's** | Chosen. It deletes two files of 195 lines, and three fields for each home. No home can prolong the wait |

**The price.** By default the wait is two leases, where it was one if half of the homes answered, and an hour if not. A new fleet cannot more than double its lease unless it says so when it is founded.
A fleet of the first release keeps its envelope of an hour, which is in its credentials. So `restore` and `recover` take `--longest-lease`, the operator's word on the forgotten time. It is off by default, since a wrong word breaks promise 5.
An accepted loss had no such flag, and [a command](after-a-restore.md) has since replaced it. `TestTheDrillForAStolenBackup`, which restores and then demands an armed fleet within two leases, passes unchanged.

The narrower default also narrows a thief: the drills' hour-long lease was refused, and a stolen node's hour-long plans would have been too. Those tests now name an envelope of an hour.

**`TestTheDrillForAStolenNode` then failed, under 8 orders of 12.** Two leases after the last step the fleet was armed, at 101%, but the change back to the true contract still waited for one shard.
That shard allowed for another 6% of hidden power until the loads of the last dip were back, so it rightly did not say that it fitted. Nothing made it cut, since the plans alone were within their marks.
Two attempts failed: counting hidden power when the planner decides to cut, and the default envelope with a thief that keeps to it. We then guessed that the drill asked too much, which was only a part of it.
A shard that is over its budget already lowers all three marks for responses that exceed their plans. Hidden power is the same thing, and with it counted there all 12 orders pass.
Counting all of it took a shard with many silent homes to no reserve at all, which a unit test caught. It counts only while the plans can stay at 97%.
Then 11 orders pass. In the twelfth the thief's responses are 13% of the share, so no shard could both fit and be whole until they end. Promise 5 allows that wait. So the drill still demands 97 to 105% within two leases, but the end of the change only once those loads are back, 14 s later.

**A plan rose all the same.** Once the checker judged valid plans apart from responses, `TestARestorePublishesALoanThatResponsesStillHold` had 105,591 W against a limit of 96,610 W.
We first suspected the unknown loans below, but it failed with the same figures without them. A responding home's plan is renewed at its response's watts, unless the shard is over its budget, and a learning shard never calls itself over.
So plans that had been cut for a smaller contract came back. A learning shard now renews no more than the home holds, and that change alone makes the test pass.

## Loans (O16)

A region that was relearning published the most that it could have borrowed, as though it had. Any lower figure can understate a loan on which responses still run: [the proof](bugs/O16-old-cover-after-a-restore.md).
So there is no figure. The API gives null, the metrics leave a gap, and the CLI and the console show that it is unknown. The checker holds such a region to its last published loan, as it did before.

## Membership (B9, B71)

| option | |
|---|---|
| a device is a member from its second enrolment | 158 of 600 homes had no record |
| one that brings its credential is a member since the backup | It has a record before it was first enrolled |
| the credential carries the moment of enrolment | That moment is in an era of the clock that the restore forgot |
| **a shard keeps each gap in its log, and the row says `membership_unknown`** | Chosen |

The row is for a device with no report that was enrolled or revoked after a gap which may meet the event. It is also for one whose enrolment or revocation neither the meter nor most homes can place beside the event.
It is not counted among the records. A report always settles the matter.

**What we had not foreseen.** With only an imported recording, and wall clocks that are not trusted, nothing dates any enrolment. So every device with no report is `membership_unknown`, just as every report is `unplaced`.
Three tests had called those `missing`, by the wall clock. `prearm clock trust wall` gives the old answer.

**Enrolled again without its credential.** At first such a device had no row in an event between the restore and that enrolment, unless it reported. To list every later device in every event since the restore would never end, and a limit of some days would only be a guess.
But the device itself gives the answer: its first request names a plan, which no new device has. The shard then treats it as one that came with its credential, and notes that entry, so that earlier revisions stay as they were. A liar gains a row with no energy.

**What stays.** Until such a device is heard, it cannot be told from a new one.
Format 1 kept only when its first gap began, so an upgraded shard takes that gap to last until the upgrade.

## Names (B74, O50)

An epoch makes nothing unique: two restores of one backup get the same one.

- **Revisions.** Skipping numbers broke clients that take a revision's number for its place. So the number stays, and after a restore the name ends in a hash of when and from what the revision was made.
- **Nodes and directories.** No fixed skip helps, and a skip by the clock outran the serials of thefts. A node's key and certificate go by the last loss's number too, and the homes' hellos tell which serials are used.

## Revocations, and backups that cannot run

A restore brought revoked tokens and devices back. No older token now works until the authority confirms it. A copy of the audit log repeats the revocations, and status is degraded until the roster is confirmed.

A restore also succeeded on a backup that no node could start from. It now decodes all that it writes, and refuses a cluster file that changes the regions or the envelope.
