# The checker, and faults in virtual time

**Today** the checker has eleven tallies, skips no case for being hard, and counts what it cannot judge by the reason.
[What it once let through](#what-the-checker-let-through) says how it got there. The sections before that are older.

**The problem.** A promise is worth what its check is worth. The check had to be independent of the code that it judges,
cope with 2.4 million devices, and be cheap enough to follow each of 10,000 fault schedules.

## The checker

It was written from the promises and the documents, before its author had read the ledger, the planner, the device or the
settlement. It restates even the constants, and a test forbids the imports.

**Facts, not verdicts.** A host never records "the lease was valid". It records that a request left and that a grant came, and the
checker works out the lease in true time. Likewise acting is judged against the scenario's true frequency and the home's
physics: a device that slept through a dip has recorded nothing, and fails for just that.

**One life at a time.** The obvious design merges every lane by time and keeps running sums. We did not build it: it needs
every lane open at once and one core. Each lane is regrouped by device instead, each life is replayed into a list of states,
and every rule is a few lines over that list. Sums over the fleet are arrays of changes, one cell for each 10 ms, that all cores add
to. The price is that an overshoot shorter than 10 ms can fall between two samples. Reported capacity is not sampled: it is
exact for each call. A record costs the host 42 ns and no allocation. On a busy machine a storm of 240,000 devices was judged in
1.2 s (3.5 s of CPU, 330 MB), and ten copies of its lanes, 2.4 million devices with one copy of the books, in 6.3 s on eight cores (480 MB).

**Noise.** Holding a device to the true crossing is unfair when the frequency hovers a millihertz under its threshold, and
holding it to its own reading checks nothing. So a level binds only while the truth is 4σ under it, but the second still runs from
the true crossing. Counting it from 4σ would have given every device in the storm scenarios 110 ms for nothing. On the ordinary
day's trace from Great Britain, whose nadir is 12.6 mHz under the trigger, that means that no act is judged at all.

**The wait starts at the earlier of** the device's own release and the true release at 6σ. With only the first, a lagging host or a
slow filter would shorten the number that we are judged by.

**Where the checker was wrong.** All but the last were found by the virtual schedules.
- Seeds 20 and 151: power failed 8 ms after a release, before the report had reached the device's own disk. The device used the
  number again, and the checker took the next report for the lost one. Only a loss within 250 ms of the release is now excused.
- Seed 784: a lease ended between 49.8 Hz and the device's own step. The device rightly turned to its fallback, and the checker
  wanted the plan. Worse, it would have passed a device that *had* used the plan. Both sides now have a test, and one a planted bug.
- Seed 2208: two dips were 4.9995 s apart, and a meter that reads every 50 ms made it 5.000 s, and so two events. Within 0.1 s of the
  limit either is now right. Looking at it showed that two events settled as one would have passed; that is now checked.
- Seeds 7191 and 9620: the checker took a rising setpoint for the start of a response, and without one wanted the fallback when the
  lease ended. But a share of 1 W on the droop line rounds to zero, and a second dip may ask less than the first still gives.
- Seed 217671: power cut one activation short, and then another before its first checkpoint. The checker remembered only the second, and
  wanted the first's report in the second's event. It now keeps them all, and goes by the report's date only to choose among them.
- The owner's limits were first judged on power delivered within 1 s. A car takes up to 3 s to resume, which no device can help.
  They were then judged on the setpoint within 1 s, and on delivery within 5 s. But a device sees every limit coming except an opt-out,
  so delivery is back at 1 s. Only an opt-out at a charger has the car's 3 s more.

## Virtual time

Five shipped nodes, with TLS, Raft, Pebble and the HTTP API, and the shipped device host run in one `testing/synctest` bubble. A
purpose-built deterministic simulator would be faster and replay exactly, but could not run `hashicorp/raft`, and the shells
are where we expect the bugs.

- **Death.** A goroutine cannot be killed. So a node dies by having its disk copied and its connections cut in one step, and is then closed
  at leisure. Writes take no virtual time, so a kill at a chosen instant would find nearly everything synced: it strikes
  inside one of the next three syncs instead. Every run ends with a power cut on all five, and only then are the disks read.
- **Pause is weaker than the real thing.** It holds up all that a node sends and receives, but its timers run. Blocking a
  goroutine that holds a mutex stops the bubble's clock for good. Real processes get real `SIGSTOP`s.
- **A seed fixes the faults, not the run.** Keys and goroutines' turns differ each time. One planted bug, votes that
  ignore the census, needs a node to die in a window of some 50 ms. It was caught in three of eight runs at nearby times, and later
  in none of ten, so it is left to the replica's own tests, which hold each message.
- **Cost.** A schedule played to its end took 1.7 s of one core, and the profile was flat: no function of ours stood out. More than
  half of the time played was calm after recovery, so three seeds in four now stop once the fleet has been whole for 3 s.

**Where the harness was wrong.**
- Seed 89 was stopped early, 7 s after every home got its power back, with one device still waiting of the 30 s that it is allowed.
  It did not fail again in 28 runs, so that cause is inferred. Such runs now go on for 15 s at least, and that seed to its end.
- The `bad-network` incident loses a tenth of its packets each way and has round trips of half a lease, to the very end. About three
  leases lapse in each run, and once the last instant fell in a lapse. Two devices are now excused then, and nothing else is. In a second
  play the links are mended at the end, and half a lease later none may be without a plan. For a while only that play was made, which a fleet
  that needed good links to recover would have passed.
- The restore rate of 4,800 devices came to 2.62% a second, against 2.5%. Some 400 devices come back in the busiest 10 s, so chance
  moves the figure by 5% of itself. Small runs were allowed three times that chance. Now that [shards deal out the delays](restoring.md), every run is held to 2.5% again.
- We first called more than two sheddings in one activation chatter. The device is designed for three (see [droop](droop.md)), and
  the hovering traces reach three, so that is the limit.

**What planting bugs taught us.** Of the first 28, 20 were caught at once. Four made nodes refuse to go on, and the harness
stopped there without asking the checker; it now judges those runs too. One changed nothing that a device could see. Three
got through because no incident reached them: no owner's limit came into force in mid-response, no blackout outlasted a lease, and
no device lost power in mid-dip. Those incidents were added.

## A review of the changes for slow disks

Every check that changed between 7d0ffd4 and 6524531 was read by someone who had changed none of them, and the replica was attacked.

**A leader that sends before it syncs** withstood it. A new test copies all five disks at the moment of each answer, under 600 schedules of cuts, kills and
changing speeds, and finds three copies. Three safeguards had no test that failed without them: that a deposed leader syncs before it
acknowledges, that a census hears of entries that are not yet synced (or a saved report is lost), and that a snapshot waits for the log. Each has one now.

| change | as strict? |
|---|---|
| glitches of the reference meter | Stricter up to 100 ms, where an event is now forbidden. Looser from there to 150 ms, where either is right: that depends on when the meter reads. |
| reports cut short by a loss of power | Stricter, since they are held to their event; the same waits are left out. It had the mistake of seed 217671. |
| three planted bugs moved to `still-off` | Yes, and each was caught in ten runs of ten. The old incidents lost them for good reasons: homes now report from a checkpoint, and the planner no longer cuts a share whose load is off. |
| the API caps a lender's figure | Promise 5's limit can only be lower for it. The limit of 25% is now judged by the borrower's figure alone, and `lent_w` may be less than a lender has set aside until the borrower is heard. |
| a plan's sustain time is up to 45 s longer | The checker is unchanged, and its 45 s of allowance are now used up. The ceiling allows for them, and a device works out its offer for the longer time. |
| a reading of capacity may wait 9 s | The rule is unchanged, but a plan counts at its largest during the call, so a long call is judged more gently. The answer is dated at the call's start. A floor read without an entry is now a planted bug. |
| the pace under a flood | Looser, as the product is: at 220,000 packets a second each core keeps 3,500 replies, where it kept 13,000. That renews 70,000 leases. The old test let the flood stop; a new one does not. |
| the gateway's tests; a stalled leader | Yes. |

**One planted bug showed only now and then.** A floor counted from an acknowledgement's arrival was mostly hidden by newer plans that devices held and the ledger had
not heard of. In `slow-word` a whole region's acknowledgements take a second, and nothing follows them: 216 kW too much, in ten runs of ten.

**The reviewer's own two changes** were read in turn by someone else. Holding a simulated meter while a command is on its way (ae11c13) is what the
model already did during a response, and leaves the trial's limit alone; it is kinder than a real household for those tenths of a second.
Choosing among activations that power cut short (63a5baf) goes by the device's date and never by the books, and a report settled in the wrong event is still caught.

## A planted bug that was caught by luck

The floor that is read without an entry went uncaught in 5 runs of 15. The checker counts a cut-off device for about 8 s longer than the ledger does: the device names its last renewal in requests
that are lost, and the ledger counts the time left from when the plan was sent. At 1 s a sync that margin hid the stale floor, but for an instant as the last leases ran out. The bug is now planted in an incident whose disks stall
for 12 s. There it was caught in 150 runs of 150, on 26 calls or more each time, and the shipped code passed 300 of 300. The first incident is still played, unchanged,
since only there does a reading wait and then report something.

## What the checker let through

An outside review got five things past it: saved reports settled as `missing` (it skipped undated reports, and runs in which two clocks
jumped), every energy times ten, a plan that had expired 100 ms before the crossing, "saved" said early, and anything that a liar did.
Each had the same cause. The checker compared the system with itself, or excused a case because the truth was hard to state.

**Which activation is a report of?** The checker used to infer that from numbers and dates, which are the very things that go wrong.
The host now records it when the report first goes to the device's disk, and the inference is gone. The date that a report claims is never read.

**Could it have been placed?** Always allowing `unplaced` would pass a system that never tries, and never allowing it asks for the impossible.
So the checker has its own small solver, over the true times and the four clues that the promise allows. It was written at the same time
as the system's, from the same sentences, and is coarser on purpose (1.5 s of length, where the system uses 0.8 s): what it can place, the system must.
`TestForgetfulSchedules` sets one against the other. In about 100 seeds they disagreed in two ways that were [the system's bugs](bugs.md#a-well-dated-report-was-stretched-into-the-nearest-event), and in five that were the checker's:
- A report changes its number between its checkpoint and its end, if the device learns meanwhile that its disk was old.
- A biased sensor's undated report can fit another event better than its own. Nothing can know that, so it is counted as not judged.
- A sensor that reads a dip for ever rightly gets no plan, and its record is rightly capped at its rating.
- An old disk may name its old version again, if the power fails before a newer one is written.
- A reply that only refuses an old disk's request tells no time.

Seed 113 found a third bug: after two jumps of every clock, one inside the other, a report that was rightly `unplaced` also made
the record say so in events that began after it was saved. That is mended, and the seed is kept.

**"Saved", when it is said.** We wanted the time of each sync from outside the process.

| evidence | why not |
|---|---|
| watching the files' sizes | shows writes, and the bug in question is between the write and the sync |
| `ptrace`, or eBPF | the first stops the node at every system call, and the second needs privileges. Neither was tried |
| the node's own log of its commits | is the logic under test |
| **a wrapper round the node's file system** | chosen: the same code serves virtual time, and it sees only writes and syncs |

It copies what each sync covered, so it need not keep segments that the node deletes, and decodes nothing until the run is over. That costs
25 µs for each 32 KiB (`witness.BenchmarkSync`, in memory). A node's copy of a whole run of 19,200 devices, from enrolment through a storm, was 5.4 MB,
so about 4 ms. Those bytes do count in what a simulated node writes. "Said" is when the reply reaches the host's socket,
because a home network would hide 60 ms. The planted bug first went uncaught: its incident had slow disks, and no dip.

**Energy.** A tolerance in percent would be too tight for a brief response and too loose for a long one. What a sound device can get wrong is the
moment of each step in power, by one reading, so that is the tolerance. It found an error at once in 2 homes of 12,000, and then
[one that the first fix made](bugs.md#the-last-commands-on-the-droop-line-went-unpaid), of 2 to 9%.

A home that loses power in mid-response cannot say what it gave after its last checkpoint. So an event in which many do is settled more
than 2% short, and we know of no remedy but hardware that writes as the power fails. The summary shows the shortfall as `unknown_j`.

**The lease.** The old rule allowed the earliest crossing that noise could explain, 6σ, which is 155 ms on the usual slope. The new one
allows the earlier of the true crossing and the device's own reading. A device that noise trips early needs no more, so there is no tolerance at all.

**Liars.** "No more than its rating could" compares a run with one that was never played. Upper bounds need no such run. For lower bounds
the checker takes 97% of the share as what would have been, and only at times when nothing else could explain a shortfall. It bounds the power that
is scored rather than the score, which would take a second copy of the scoring method.

## A second review

Someone who had written none of the checker forged a real history (2,000 homes, with liars, old disks and a wrong meter) in 24 ways, with a reader
written from [the format's page](../internal/sim/history/README.md). Fifteen were rejected for the right reason. Eight passed, and a false loan was rejected only for a side effect.
All 24 are now rejected, and `check/loopholes_test.go` keeps their kinds.

| what passed | because | now |
|---|---|---|
| an event stated 3 s late, with **every** record `missing` and no energy | the statement had only to overlap the true event, and the other checks went by its start and end | both lie within 100 ms of the truth |
| an event stated 20 s too long, with a liar paid for them | the same | the same |
| an empty series to score by, or none, or one 800 ms early | it was judged only with liars, only where it had samples, and to a second | it is judged in every run, over all of the event, to 250 ms and a round trip |
| a step that was answered far above its threshold, and so a lease that had ended before it | the device's own word said when it had crossed | the true frequency must have been there |
| a checkpoint that was never sent | that was counted as lost with the power, unless a later report followed | the history says whether the disk had it |
| a loan that nobody lent | a region's own figure raised its limit, and one that relearns publishes its whole cover | a loan counts as far as others lend it, or had lent it |

Reading found four more. A lapsed plan still counted as a plan that liars had left alone. One wrong clock, with any fault of the meter, excused every
reply. A sensor that failed late in a run removed its home's earlier, unfinished wait. A response that had stopped for good still counted as reserve.

**A wrong guess.** We first held the series between the least and the most of the *fleet's* power near each moment. That failed a true history
(`TestClockSchedules/57`): some homes rose while others fell, and each is dated with its own error, so the reports' sum had a peak that the fleet never had. The bounds are now sums of each home's extremes.

**An allowance that hid a bug.** Runs with a wrong clock were at first allowed a second. Without that, [clocks 0.9 s out shifted the score](bugs.md#clocks-that-were-a-little-wrong-shifted-the-score).

Sweeps then showed two more mistakes of ours: an undated report of a part of a dip can lie anywhere in its event, and a faulty sensor's activation can run on through a later one.

Three more came from 440 new schedules. In forgetful 8100013 the checker bounded a report by a time that its home had heard afterwards, and then lost with its power.
In 8100086 it blamed a liar for the second in which every home, back with an old disk, said that it had no plan.
In forgetful 8100189 a sensor stuck at the very moment of a command, which the checker then judged by the stuck reading.

**Two allowances have gone** from the series: 0.1% of the contract, which hid reports that were dated before their dip, and a whole second for a home that had lost power.
Without them 440 schedules and 14 runs of real processes kept the series in bounds, and all but one would have with 100 ms less.

**Still loose.** Liars are allowed their ratings in every sum, since promise 8 allows them that.

## A stalled device

A host of 30,000 homes was paused five times for 1.1 s around a dip. That broke `act` and `owner`, rightly, since a paused device neither acts nor lets go. It also broke `settlement` 655 times, wrongly.
Each record that was shown held its home's rating for 9.498 s, which is the cap of promise 8. The devices had released late, and had gone on delivering after the event, which the statement does not pay for.
The checker allowed a capped record only to a faulty sensor. It now also allows one if the history shows that the release was over a second late, which `owner` still counts as broken.
Such a record must still be at the cap, and no more than the home delivered. A home that released in time may not be capped.

A device sees each step in power up to one reading late, but the checker counted only the steps inside an activation. A battery that resumed 50 ms before its activation, and reported 103 J, was held to 0 J, give or take 1.
A fall within one reading and the host's lag before the start now counts as a step. One that is earlier does not. `check/forgeries_test.go` has both sides of both rules.

## Five false alarms

Each has a true history in `check/false_alarms_test.go` or `check/measures_test.go`, and beside it a doctored one that must still fail.

| seen in | what happened | the mistake |
|---|---|---|
| clock 9200590 | The plans in force seemed to reach 107.5%. A heater was still off when its lease ended, and in the next dip its fallback took over at the same watts. | An old response left force only at a record of power, and the setpoint had not changed. We had listed this as a breach of promise 5 with no known cause. |
| hand-overs 118 and 119 | At 49.79 Hz a line asks for a few watts, which noise rounds to zero. A device asked for 2 W again after the contract's sustain time. | A plan's own sustain time is up to 45 s longer. |
| a shallow stay 3 s after a dip | The statement covered both, as [the API](../docs/api.md) says. | The checker dropped shallow stays before it merged them. It would also have passed a statement that left the stay out. |
| homes back with old disks | A region was said to fall to 88%. | They had lost power, and the lease after that is left out of the measure. `lapsed_devices` also left out homes with faulty sensors, and now counts them. |
| forgetful 9100251 | A rolled-back home had two reports numbered 2, both of 0 J. Only the second was saved. | The record was matched to the first. Saved reports now come first. |

## What a fault excuses

Four schedules once blamed liars for a sag in the reported capacity, because their cut links and slow disks were not in the history. Once those were recorded, any fault of a node excused every shortfall
until 30 s after it, which was most of such a run.

A fault now excuses a shortfall only where the history shows that the cluster was slow: honest homes or the operator were kept waiting. That lies within the old excuse, so nothing that failed before can pass.
In 90 drawn schedules with liars, `contained` judged 43% of its cases where it had judged 31%, and raised no false alarm. The rest are mostly dips, cuts, losses of power and changes of contract.

We did not build the stronger check, which would work out from each home's replies what the floor must be under any fault. It would repeat the ledger's arithmetic of leases, and the two could share a mistake.

The narrower excuse then raised one false alarm, in harsh 10. A contract shrank in a dip while the north held a loan from the south. The north's responses kept that loan out until their loads were restored,
so 13 s after the release the south had 27 kW of its 42. With no liars it had 26 kW. Promise 5 allows a region to be short by such an excess, and the measure of deliverable power knew that, but `contained` did not.
It now allows the excess, to the watt and for the same lease. It does so only within the old excuse, so still nothing that failed before can pass. The same false alarm is possible with no fault of a node, but no schedule has shown it.

## Three more false alarms

Each was judged by someone who wrote neither the check nor its change. Each has doctored histories in `false_alarms_test.go`: one that the old rule failed, and one just beyond it that still fails. The schedules are kept.

| schedule | what the checker said | its mistake |
|---|---|---|
| hand-over 9800131 and 9900068 | A heater was not handed back in time. | It counted the sustain time from when the activation began, while the load was still off from the dip before. It now counts from the home's own response. |
| forgetful 4100170 | The fleet was scored on too much power in an event's last moment. | An undated report's power left the upper bound one tick early. |
| harsh 4100172 | The plans passed a contract that had shrunk. | The contract had not been confirmed, since three nodes were down. Its lease now begins at the confirmation, but only for as long as more than two are down. |

`contained` in slow 9700035 and harsh 9700021 was not loosened. No liar is to blame there, but the shortfall is the system's, and that is its only alarm.

## Three that had stayed open

| what the checker said | its mistake | what must still fail |
|---|---|---|
| Reports could have been placed, though the meter's boot that saw their dip never had the right time, and nothing connected it. | [No system can place them](ties.md#what-no-system-can-know). | The same, with one second of the right time, or a node's clock that the boot before or after also read. |
| Homes were not handed back within 46 s of the contract's sustain time, on plans that a thief had given a longer one. | A home knows the contract only from its plan. A thief's plan is now held to the envelope. | Such a home 46 s after the release, and any home on a plan of the cluster's. |
| A sloping spike of 30 ms was an event with no statement. | It knew only spikes with sheer edges. A fall and rise of under 150 ms in all may now make an event or not. | A spike that lasts for three samples, and a slow brief touch. |

## Checks that were too loose

A cut of some of a region's homes excused any shortfall of the whole region. It now excuses only those homes' ratings. Three guards that had no test have one:
that only an early response is old, that `contained` allows an excess only near a fault, and that a fall is measured at any frequency above the release level.

`faulty-sensors` has 5% of its sensors fail again, as it first had, and `sustain-ends` demands the promised 2.5% a second. `just-outlasted` still allows 3%, since it misses 2.5% now and then: that is [H20](bugs/H20-uneven-ends-of-the-sustain-time.md).

## A hand-back of no length

A thief's plan reached a home in a second dip, at the very instant at which its first response ended. The device handed its battery back, commanded it again, and rightly said that its baseline was not read at rest.
The checker keeps no moment of no length, so it saw one unbroken command, and raised a false alarm for 36 records of 2,000. It now notes when a setpoint last rose from zero. A doubt after a command that merely changed still fails.

## A stood-down region still owes its timed product

`TestSellingSchedules/9100003` said that a statement was 11 s longer than its event. The south sold `nordic-ffr`, and was stood down more than a lease before the second of two dips. The statement ran until 30 s after that dip.
The product was right: what was sold stays sold, the event is scored against it, and the score needs the whole time that was owed. The history showed a stand-down only as a share of 0, so the checker took it for the end of the sale.
The history now names such regions, and the checker demands the longer event. The shorter one, which it used to demand, would fail.

## A limit in the reading of a release

An owner opted out with the very reading in which a timed response read its release. The history has the release before the setpoint of that instant, so the response seemed to be running still.
Only a limit that is new at that instant now excuses it. One that comes 50 ms earlier or later does not.

## A car that leaves with the release

CI's `TestScenarios/returning` broke `energy` for one home of 48,047: "a way back of 11.6 s, but it was held for -0.1 to 0.1 s". Its car left in the very instant of the release, and the history has the release first.
A record states the way back as it was planned at the release, and the checker already allowed for a car that leaves a millisecond later. It now does so for one that was able and asked to deliver right up to that instant.
An owner's limit of that instant is treated alike. One that left 50 ms before, or a hand-back with the car still there, is judged as before.

## Load that stays off through several turns

`TestProductSchedules/8820027` broke `owner` under order 1. A timed response's 30 s ended at 35.8 s, in its dip, so it had until 110.8 s to come back, and did so at 106.9 s. A second dip had come and gone by 55 s.
The checker allowed for such load only from the turn just before. Here that turn was the 0.2 s between the product's own release and the end of the activation, so it demanded the load 46 s after the second release.
It now looks back through every turn in which the setpoint never fell to zero. The time that it allows is the same. Load that is 1.1 s later than that still fails, and so does load that had been back in between. The schedule is kept.
