# The audits

[The promises](what-the-audit-checked.md) says what an audit covers. This page has what is still open, and what each audit found.

## Open

The bugs that are open are in the [known issues](../docs/known-issues.md), each with [a page](bugs/README.md). [The promise check](promise-check/README.md) has its own results.
[The last audit](#the-audit-at-1a9a2174) played only the schedules, and eleven of them failed.
Three of the 1,800 schedules with seeds 4100001 to 4100200 failed when they were last played, under order 1. Two are mended (B171, C170), and 4100075 is C171. They have not all been played again.
With the new seeds 6800001 to 6800200, 1,799 of 1,800 passed at 4de064b, and the other is mended (C173). So did all 200 block schedules, at 81c6293.

Testers left these leads, which are not confirmed as bugs:

- A restart of the meter that left a gap of under 2 s at a steep crossing dated it 0.47 s early.
- Rapid trains of short dips were settled 3 to 5% short, perhaps because an activation's first 100 ms do not count a load that is already off.
- A car that was unplugged and plugged in again in a response was paid for up to 1 s too much.
- A second dip within about 45 s of the first had a pay factor of 0, seemingly for load that was still off.
- By reading: an import of over 100,000 samples that is refused in a later part keeps the earlier ones, and closing a revision does not compare its sustain time.

Of what was listed here at 4872d94, hand-over 9700050 is C1, harsh 9700021 is C3, slow 9700035 is C7, reboot 9601914 is B11, the large cover is C9, and the small region is C12.
A meter's boot that never had the right time is [settled](ties.md#what-no-system-can-know): its reports may be `unplaced`.

## What each audit found

At af2cd89 three clock schedules of 494 broke promise 10, each as it did at 382f8c6. In 9100296 a majority of the nodes and the meter were all 20 s slow, and 28 homes' reports
were settled in the wrong event. In 9100319 and 9100390 reports that could have been placed were `unplaced`. [The first is mended](bugs.md#clocks-that-were-wrong-alike-through-two-outages-were-believed), and its seed is in the long run. The other two were mended by [a new design](ties.md).

| commit | seed | found |
|---|---|---|
| 27e3b80 | 3672900 | No promise broken, but five trials did not recover until they were run again on a quiet disk. The system [did not bear slow disks](slow-disks.md). |
| 7463824 | 4035100 | One trial failed, for [a fault in the simulator's homes](bugs.md#a-simulated-homes-meter-disagreed-with-its-truth). |
| 63a5baf | 3880300 | Nothing. `.ci/run` then failed on [a slow commit](bugs.md#three-seats-cut-their-logs-together). |
| b2fccb9 | 4232000 | Nothing, in fourteen trials and 300 schedules. There were seven promises then. |
| 790caad | 5100100 | The first trials with liars, wrong clocks and zones. All three failed, because the audit still looked for a revocation under a token's name, not the authority's. |
| a229329 | 7100000 | Slow 7100055 broke promise 5: [a lender refilled the room that it had kept](bugs.md#a-lender-refilled-the-room-that-it-had-kept-for-a-stuck-home). Forgetful 7100007 settled 4 J for 12, and passed twice after bd7c47d. |
| 27f322c | 7200000 | Harsh 7200022, [which blamed a liar for a fault](checker.md#what-a-fault-excuses). |
| 382f8c6 | 7300000 | Harsh 7300091, and slow 7300055 and 7300064, which did the same. And harsh 7300053: [a stale baseline](bugs.md#a-battery-kept-a-stale-baseline-after-a-hand-back-that-did-not-show). |
| af2cd89 | 9100000 | The three clock schedules above, and forgetful 9100251, [a mistake of the checker](checker.md#five-false-alarms). A renaming had broken `TestIntruders` and `TestACorruptDisk`, which CI does not run. |
| 44f36cf | 9200000 | Five clock schedules of 1,296, and a wrong answer from each of the two fixes to placing. One fix was taken back, and the rest is [open](#open). Nothing in the 24 trials, or in 645 schedules of the other families. |

The audits at a229329, 27f322c and 382f8c6 each played eighteen trials and 24 chaos schedules on real processes, and none of those failed. The first and the third also cut the power of separate machines.
All seven of their failures came from the 1,500 schedules in virtual time, whose fleets are so small that one home is up to 3.5% of the contract.

## The audit at 1a9a2174

With seed 2874700, 11 of the `schedules` failed, at 100 for each family, so it **did not pass**. They took some 570 minutes of processor. `trials`, `deep` and `race` were not run.
Drawn schedules now demand 97% and re-arming within 30 s, which the earlier audits did not.

| failure | what it showed | at c945191d, under order 1 |
|---|---|---|
| product 2874766 | Over promise 5's limit: [V1510](bugs/V1510-old-responses-stand-beside-a-whole-new-share.md) | open |
| block 2874700 | 7.6 kW short for 7 s: [V1511](bugs/V1511-a-region-is-short-after-a-block-that-ends-in-a-dip.md) | fails |
| selling 2874750 | A home waited 51 s: [V1512](bugs/V1512-a-home-waits-for-a-plan-in-a-rest-after-a-turn.md) | fails |
| given-up 2874729, 2874730 and 2874733 | Up to 2.3 kW short, as in [V1195](bugs/V1195-a-loss-cuts-shares-for-stale-plans.md), which has since been fixed | pass |
| emptying 2874760 and 2874773 | The added region had little or no reserve at the end | pass |
| selling 2874759 | 16.6 kW short for 9 s | passes |
| growth 2874712, product 2874754 | Up to 1.5 kW short for 10 ms | pass |

All eleven are now kept, and those that still fail are traced and [marked](../internal/sim/virtual/marks_test.go). Only the first was traced then. The audit's goroutines ran freely, so a pass under one order does not show that a fault is gone.

## The audit at c63c2ebc

With seed 1265900, 1,498 of the 1,500 `schedules` passed, so it **did not pass**. They took some 450 minutes of processor.

| failure | cause |
|---|---|
| hand-over 1265950 | A report had the wrong baseline, though the right energy: [B351](bugs/B351-an-empty-response-replaced-the-baseline.md). The first release has that too |
| slow 1265921 | The test ended its run while a home was still resending: [N354](bugs/N354-a-run-ended-while-a-home-resent.md) |

Both were traced within minutes, from the histories that a failing run now keeps. Of 1,110 later seeds, product 1604303 and hand-over 1604330 failed, and are not traced.
A second reader found both fixes sound. N354's is looser in one way: such a home has the promised 30 s after its power is back, where the early end had given it about 18. So it was taken back.

After those fixes, at c43460d0, the `trials` passed with seed 1527600. So did one free run of the four tests of N350 to N353, and a sound fleet was paid in full 20 times of 20.
The rest of `deep`, and `race`, were not run again.

## The audit at f2164a04

Only `deep` and `race` were run, on cores that other work shared. Both **failed**.

| part | result |
|---|---|
| `deep` | Eight cases failed. Forgetful schedule 142, growth 36, product 8200093 and slow 134; a swap amid close dips; a survivor with a full link; and two cases of an ailing node. |
| `race`, at 5b9443ae | No data race. The guides' real nodes starved beside the other packages, so they have been given a turn of their own. |

`deep` took some 1,400 minutes of processor. A run with free goroutines kept no history, so a failure could be traced only if some fixed order brought it back.
Seven have since been mended, as C264, C350, C351 and N351 to N353. Forgetful 142 is [C340](bugs/README.md), and still fails under 4 orders of 30.

## The audit at b3caa983

It followed the fixes of C304, N302 and B302, with seed 3968200, and **did not pass**.

| part | result |
|---|---|
| `trials`, at a0f3fbc3, whose nodes and devices are the same | all passed |
| `schedules` | 1,498 of 1,500 passed: [C321](bugs/C321-two-new-schedules-break-contained.md) |
| `deep` | stopped after nine minutes, for want of time. The first 26 packages had passed |
| `race` | not run. CI runs the race detector, but with fixed orders |

CI at that commit found a race in the simulator. A host that gave up waiting for its turn to enrol could take the empty answer for a turn: 2 times in 480 on a starved machine, and none once the answer was aborted.

## The audit of 0.1.0

It was run in parts, at several commits, and **did not pass**.

| part | commit | result |
|---|---|---|
| `trials`, seed 1624300 | 4bc3887d | all 24 passed |
| `trials`, seed 2493500, twice | 3fcac945 | void. The machine was suspended for 45 s every five minutes, and its clock then jumped. About half of the trials failed, and not the same ones in both runs. We did not show for each that the jump was the cause |
| `trials`, the same seed, with no suspension | d80a819b | all 24 passed |
| `schedules`, seed 2493500 | ab7df1fd | 1,495 of 1,500 passed: [C304](bugs/C304-five-new-schedules-fail.md) |
| `deep`, for the cores, the cluster, the node, the device and the agent | 4f89208d | three tests failed: [N302](bugs/N302-a-broken-move-and-two-wiped-disks.md), [B302](bugs/B302-armed-time-under-an-earlier-leader.md), and a safeguard whose one test caught its removal only by chance |
| the rest of `deep`; `race` | | not finished. CI runs the race detector, but with fixed orders |

Before that, about a thousand more schedules were played under order 1, as the code changed. They found C301, B301, B271's second cause, and a false alarm of the checker.

**The script had a hole.** Eleven of the fifteen families had been moved out of the quick run, so `schedules` skipped them in silence. We noticed only because it took five minutes.

**CI failed in the same way as the trials,** in two chaos runs: homes met their dips 45 s late. So it now compares the machine's time of boot before and after a failed try, and makes another only if that has moved.

**The selling guide's test hung once.** It waited for a region of heaters and chargers to arm all of its 30 kW. In 1 of 30 runs their plans add up to 29,720 W, and one more load would pass the ceiling. The product promises 97%, so the test now asks that of that region.

## The audit at 5a52152

`scripts/audit` ran whole, once, with seed 1685600, on a machine that other work shared. It took 101 minutes, and **exited 1**. Nothing that failed was played again.

| run | result |
|---|---|
| the 24 trials on real processes | all passed. No host lagged by more than 137 ms |
| seeds 1685600 to 1685699 of every family | all passed |
| every test at its full depth | four schedules failed: clock 135 and reboot 135 ([B237](bugs/B237-a-statement-longer-than-its-event.md)), slow 123 ([B238](bugs/B238-two-activations-settled-in-one-event.md)), and small regions 115 ([C235](bugs/C235-a-small-region-fell-to-72-percent.md)). The rest passed |

What needs separate machines was not repeated.

## The audit before the ties

That audit was at 44f36cf, with seed 9200000. Real processes kept every promise, but five of 1,941 schedules failed.
One was a mistake of the checker, and four break promise 10 under wrong clocks. Of the three clock schedules that failed at af2cd89, 9100296 is mended, though its fix can misplace another report.
9100319 and 9100390 still broke promise 10: their fix paid false trips, and 599131d took it back. After that only the failing seeds were played again. This audit did not run every test at its full depth.

| run | result |
|---|---|
| the 24 trials, twelve at a time, with their data in memory | all passed: 11.9 million cases, 135,346 reports saved and 8,632 operators' steps confirmed |
| 1,296 clock schedules | 1,291 passed. In 9200590 the checker was [mistaken](checker.md#five-false-alarms). In 9200081 and 9200572 reports were settled in the wrong event. In 9200612 reports that could be placed were left `unplaced`. In 9200741 the fleet was scored on too little power |
| 129 schedules of each of the five other families | all passed |
| 150 more clock schedules, with a tenth of the sensors failing | 148 passed, and two broke promise 10 |
| a scenario aimed at the fix that was taken back | all four seeds broke promise 10: false trips were paid as part of an event. At 599131d all four pass |
| `sim run --chaos`, seeds 9100001 to 9100015, at af2cd89 | all kept every promise, and recovered |
| the 24 trials' histories at af2cd89, by a second reader written from [the format](../internal/sim/history/README.md) | it found promises 2, 3 and 4 kept |
| `machines-faults.yaml` on five machines of one core, with liars, faulty sensors and the field network added. This was at 382f8c6, and has not been repeated | every promise kept, and no device lapsed, as one, three and five machines lost power in storms of 60,000 devices. All 479,403 saved reports were on three disks at the end |

Every one of those schedules [now passes](ties.md).

## The audit at d2c7c3d

This followed the new clocks, reports in parts, one-way cuts, given-up disks and the routing of homes by measured capacity. Its author wrote none of them.
The machine was shared, with a load of 30 to 100 on 32 cores. Nothing that failed was played again to make it pass.

| run | commit | result |
|---|---|---|
| the 24 trials, seed 9700000 | d2c7c3d | 23 passed, and **the drill for a stolen node broke promise 9**. There were 11.9 million cases and 135,438 saved reports. No host lagged by more than 123 ms |
| `sim run --chaos`, seeds 9700001 to 9700006 | d2c7c3d | all kept every promise, and recovered |
| `storm-kill`, `storm-home-kill` and `storm-uneven` with 60,000 devices, seed 9700000 | d2c7c3d | the same |
| seeds 9700000 to 9700049 of all nine families, order 1 | d2c7c3d | 448 of 450 passed. **Harsh 9700021 and slow 9700035** are [open](#open) |
| the drill for a stolen node, seeds 9700000 and 9700100; `TestLiars` and `TestWrongClocks`, seed 9700100 | b633552 | all passed |
| seeds 9700050 to 9700059 of all nine families, order 1 | b633552 | 89 of 90 passed. **Hand-over 9700050** is [open](#open) |

In the drill that failed, 19 times a home was silent for longer than the 4 s that its credential allows, and one for 13 s. The host lagged by 51 ms. A home held back its acknowledgement
for as long as the reply's resend delay implied, and the thief named a long one. 0d6cda1 bounds that by the envelope.

A second checker was written from `docs/history.md`, and is not kept here. It judges promises 2, 3 and 4, and the energy of promise 10. It also judges parts of promises 1, 5, 7 and 9: the lease, the start of an activation,
a step's delivery, the fleet's sum at 49.5 Hz against its largest contract, the owner's limits and the rating. It failed each of twelve doctored histories.
It found nothing broken in 34 histories of real processes and 542 of virtual time. It cannot tell a thief's replies from the cluster's, so it gives no verdict on the drills for a stolen node,
and it is too coarse to see the three open failures. Its false alarms were traced one by one. They showed that the page did not say what a rollback repeats, or when a new plan has a `began` record. It now does.

Not run: the tests at the audit's depth, a full-size fleet, separate machines, and the README's timings. Of the commits after b633552, only hand-over 9700050 was played.

## A second reader

The checker and the simulator grew up together, so they could share a mistake. A script of 130 lines, written from `docs/history.md` alone and not kept here, judged
promises 2, 3 and 4 in all 128 histories of real processes, and found none broken. It did fail a history in which a watt had been added, three nodes' syncs dropped, or a statement emptied.
In runs with no liars its bound on capacity often equalled the reported figure to the watt. It does not place a faulty sensor's reports, nor those that overlapping rollbacks bring back.

For af2cd89 the script was written again, from that page. It read all 22 kinds of record and every table, and found the same three promises kept in the 24 trials.
For some 62,000 honest homes, the statements' energy was also the sum of their reports to the millijoule. It raised one false alarm, until it stopped letting a rolled-back disk take an acknowledgement back.

## Reading the changed tests

The changes to the checker and to the fault tests between 382f8c6 and 1deba20 were compared with what they replaced, by someone who wrote none of them.

| change | verdict |
|---|---|
| 20 seeds a family in CI, not 200 | Harsh 111 and forgetful 29 had once failed, and were lost. They are back, with four from earlier audits. |
| three replicas are refilled in the order of their seats | Sound, but its test passed with no order at all, which could leave a saved report on two disks. It now fails. |
| Raft's safeguards are taken out only in the audit | The test of each of the 46 failed without it. |
| a thief's words are judged apart | Stricter than the deadline that it replaced. Requests in a home's name had no doctored history, and now have three. |
| early dips in a hand-over got three times the homes | That hid a miss: 96.6% at second 86. The cause was mended and the fleet restored. Seconds 80 to 103 then gave 97.4% or more. |
| a lender keeps room for two homes or 2%, not both | Two new tests were narrowed with it. The hand-over passed three times of three with its earlier 5% of sensors failing. |
| the owner's limits, the restore rate and the scored power | Stricter. |
| a time that a home lost, homes' old disks, a step at the end of a span, a late release, a fall just before an activation | Looser, each for a case that the checker had wrong, and each with a test. Only the old disks excuse much. |

That reader's own four changes, 74daf9a to 661bf65, were read by another. They only add cases, and loosen nothing.

| change | verdict |
|---|---|
| no two replicas count each other as a copy | Sound. The test fails if every seat counts, and if none does. |
| six more seeds that once failed | Sound. No seed was dropped. |
| three doctored histories of a thief's requests | Two fail when their rule is taken out. "Nor any once it is shut out" does not: it takes any breach of `overshoot`, and still passes if requests after the shut-out count. Nothing tests that a request excuses a plan only from when it was sent. |
| the invoicer, `TestAnUpgrade` and the restore rate | Sound, by reading. The invoicer compares sums over the whole run, so it would miss armed time in the wrong half hour, or an excess smaller than its slack of 0.5% to 10%. It does not work in `TestWrongClocks`. |

The changes between df663d5 and 28d83ed were read in the same way. Of 29 guards that were taken out of the checker, one at a time, 23 failed a test. Two more now do, one proved needless, and three have no test:
that only an early response counts as old, that `contained` allows an excess only near a fault, and that a fall is measured at any frequency above the release level.
Each "tightened" below has a doctored history or a planted bug that passed before, and now fails. Over 1,000 drawn and kept schedules raised no alarm under the tighter rules.

| change | verdict |
|---|---|
| the five false alarms | Sound. Tightened: a load that stayed off left force when a line that asked for less took over. |
| old responses count at their peak | Sound. The promise speaks of the responses that began, until those loads are restored. |
| others may be short by the excess | Tightened. Near the trigger the excess was multiplied by up to 300, so a change of product alone excused any shortfall. |
| the old cover after a dip | Tightened. A loan may be kept, but not raised. |
| which replies are clues | Worked out from the faults alone. Tightened four times: one dead or paused node spoiled every reply; a meter that was briefly live did not see a dip; one with the wrong time gave no clue; and a faulty sensor's report could be in the wrong event. Still looser for a meter that boots under a second before a device notices the dip. |
| merged reports | Looser: their energy is in no statement, and their events say `unplaced`. Tightened to one merge for each activation that found the backlog full. |
| reports in parts | Tightened. Parts were left out of the bytes that a device had stored, so no check covered their quota. |
| partial cuts | Sound for each home. A cut of a few homes still excuses the whole region's deliverable power. |
| what a fault excuses; the greatest fall; packets | Stricter, or only measures. |
| the device's property test | Tightened. It compared plans at two frequencies, and let any request live for 45 s. |
| the full backlog | Its first draft failed, and was shortened. The system has since been mended, and the first workload is back. |
| seeds | None was dropped. But nine that this journal names were not kept: fault 6026, clock 189, and forgetful 1, 63, 77, 162, 179, 213 and 216. They are now. |
| the simulated operator replaces less | Sound. It had replaced periods that no fault had spoiled. |
| load stays off through a smaller response | Sound. The property test allows no rise, and no later end than before. |
| the fleet turns static beside droop responses | The argument is sound. Its property test now allows the greater of two contracts at each frequency, as promise 5 does. But that test still passed with the static shares doubled, so a direct one was added. |
| the other fault tests | As strict. Three tests went with the mechanisms that they tested. A restore test's timing was changed, and it passes with the earlier timing too. |
| the two worlds; a recording that is out by the time between twins | Sound. In each pair all that the system reads is the same, and the true answers differ. |
| equipment slower than 400 ms | Sound, by reading. It needs a spoiled first timing, and a home that then wants just the draw that was commanded. |
