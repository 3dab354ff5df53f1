# The audits

Today: [the promises](../docs/promises.md#the-audit) has the latest result. This page has what is still open, and what each audit found.

## Open

**`contained` blames liars for faults that the history lacks.** Harsh schedules cut single links, and slow ones slow the disks, but at 382f8c6 neither wrote that among
the run's faults. If the reported capacity then sags in a region that has liars, the checker sees no other cause. In harsh 7200022, which failed five times of six,
the shard granted nothing for two seconds and held two elections, and the sag lasted a second. Harsh 7300091, slow 7300055 and slow 7300064 broke the same case, and were not traced.
Too little was reported each time, so promise 2 held. Writing such faults into the history mends it, but also excuses most of each such run from this case.
3ec72a6 and 163e000 have since done so, for links and for disks. The audit has not played these seeds again.

**Promise 10 has three limits, found by reading.** No test shows them, and [placing reports](placement.md#what-it-cannot-know) says why the searches are bounded.

- A record says `missing`, though its report was saved, if an imported recording's clock is over a day out. So it does with a smaller error, if at least as many of the shard's records hold a report as are missing,
  or if the error puts the report in another event.
- So it does for an era with a wrong clock that no meter confirmed, over a day from each neighbour, in two cases: it has no neighbour on one side, or one is unconfirmed and the two outages add up to over 14 days.
- The check that no report is paid twice comes just before a statement's closing is committed, and is not part of it. Two statements that share a report can both close if they are closed at the same moment.

**A stalled device** is tested only by `device`'s own tests, since no schedule pauses a host. Two gaps remain after [its fixes](bugs.md#a-stall-made-a-battery-misjudge-its-hand-back), both found by reading.
A battery that is slower than about 250 ms can still keep a stale baseline, if a stall spoiled its timing and its hand-back does not show, because a response waits only 200 ms.
And the agent dates a command when its main loop hands it on, so a further delay on the link to the equipment is not seen.

## What each audit found

| commit | seed | found |
|---|---|---|
| 27e3b80 | 3672900 | No promise broken, but five trials did not recover until they were run again on a quiet disk. The system [did not bear slow disks](slow-disks.md). |
| 7463824 | 4035100 | One trial failed, for [a fault in the simulator's homes](bugs.md#a-simulated-homes-meter-disagreed-with-its-truth). |
| 63a5baf | 3880300 | Nothing. `.ci/run` then failed on [a slow commit](bugs.md#three-seats-cut-their-logs-together). |
| b2fccb9 | 4232000 | Nothing, in fourteen trials and 300 schedules. There were seven promises then. |
| 790caad | 5100100 | The first trials with liars, wrong clocks and zones. All three failed, because the audit still looked for a revocation under a token's name, not the authority's. |
| a229329 | 7100000 | Slow 7100055 broke promise 5: [a lender refilled the room that it had kept](bugs.md#a-lender-refilled-the-room-that-it-had-kept-for-a-stuck-home). Forgetful 7100007 settled 4 J for 12, and passed twice after bd7c47d. |
| 27f322c | 7200000 | Harsh 7200022, above. |
| 382f8c6 | 7300000 | The three others above, and harsh 7300053: [a stale baseline](bugs.md#a-battery-kept-a-stale-baseline-after-a-hand-back-that-did-not-show). |

Each of the last three played eighteen trials and 24 chaos schedules on real processes, and none of those failed. The first and the last of them also cut the power of separate machines.
All seven of their failures came from the 1,500 schedules in virtual time, whose fleets are so small that one home is up to 3.5% of the contract.

## A second reader

The checker and the simulator grew up together, so they could share a mistake. A script of 130 lines, written from `docs/history.md` alone and not kept here, judged
promises 2, 3 and 4 in all 128 histories of real processes, and found none broken. It did fail a history in which a watt had been added, three nodes' syncs dropped, or a statement emptied.
In runs with no liars its bound on capacity often equalled the reported figure to the watt. It does not place a faulty sensor's reports, nor those that overlapping rollbacks bring back.

**Also open, from the long run at 640010d.** `TestScenarios/gb-ordinary` left a region under 97% in one run of seven, with every promise kept; 28 more runs did not show it again. [Its likely cause](planner.md#tiny-regions) is mended.
