# What a flat profile had left

**Today** a gateway fetches keys ahead, and drops a resent report unopened if it would defer it. The hosts' later storms cost what their first does. No timer was changed.

**Problem.** Three waits on one machine missed their targets by a tenth or less, and a report cost 56 to 80 µs against 40.

## Where the time was

One profiled run of each row at 24a32279, alone on 32 cores.

| | p99, s | what was full |
|---|---|---|
| `storm-kill` | 0.92 | The hosts' 12 cores, for 0.4 s. For 0.4 s more they used 8, and the nodes 13 of 16 |
| `storm-field` | 3.27 | The nodes, for 1.7 s |
| a quarter of `busy`, three storms | 3.22, 3.22, 3.03 | The nodes, for a little over 2 s |

`storm-field`'s 73 µs a report, from the nodes' CPU second by second:

| the storm's own 4 s | of which the kernel, for homes' packets | followers, applying later | the 13 s after that, beyond calm |
|---|---|---|---|
| 38 | 16 | 21 | 13 |

**So the kernel's part and the four late applies are 37 µs by themselves.** Neither has a large item. In applying, the largest function reads numbers, and takes 9%. The target needs fewer applies or fewer packets, and not quicker code.

## What each change gains

`BenchmarkCrowd` is a request and its reply at a gateway. `BenchmarkHome` is a host's mean storm, of seven. Old and new builds ran side by side, on a busy machine.
*Profiles* are µs a home in the functions concerned, by `perf`, over 12 s with one storm of 40,800 homes. Two runs of each build took turns. The first of the new build's had a fifth more packets than the other three.

| change | measure | before | after |
|---|---|---|---|
| A gateway asks for a whole key, three requests ahead | `BenchmarkCrowd`, ns | 1,959, 2,076, 2,218 | 1,746, 1,958, 1,975 |
| CoAP's header is written directly. The library still reads it | the same | as just after | 1,744, 1,776, 1,843 |
| | a host's profiles | 1.06, 0.82 | inlined, and not seen |
| A device signs with no allocation | a host's profiles | 1.24, 1.05 | 0.77, 0.44 |
| The network's heap has 16 bytes an entry, and the next flight is fetched ahead | a host's profiles, for each packet sent | 2.9, 2.9 | 3.0, 2.4 |
| A train may end with a shorter datagram | the same | 4.0, 4.1 | 3.7, 4.1 |
| A home that never loses power writes no receipts | `BenchmarkHome`, µs | 9.8, 10.1 | 8.6, 9.0 |
| A device measures its receipts only when they may not fit | the same | as just after | 8.1, 8.7 |
| A resent report is deferred before its key is derived | not measured alone | | |
| A run of copies shares one derived key | the nodes' profiles | 1.5, 1.7 | 2.5, 1.5 |

The heap, the trains and the shared key gained no more than runs differ. Deriving keys was 2.8 µs a home in a quarter of `busy`, which bounds what the last two rows can spare there. A storm that is small enough to profile here defers almost nothing.

A gateway cannot see whether a sealed request is a report. But no other is over 240 bytes, and nearly every report with tags is. A shorter one is opened first.

The receipts explain why the hosts' queue was longest in `busy`. Each write held all of a home's earlier reports, and went to the disk that the nodes sync to.

## What lost

All of these are in the variant `storm-knobs`, where the names are variables of the environment. They are single runs on 32 cores, with the changes above but for the two about receipts.

| `storm-kill` | p99, s | the hosts' core-seconds |
|---|---|---|
| as it is | 0.86 | 8.2 |
| `ORDER=1`: a host sends all reports before it takes a reply | 0.92 | 8.6 |
| and `ALARM=1`: resends go on time, and not at the next reading | 0.89 | 8.2 |
| those two, and `BURST=512` packets at a time | 0.85 | 7.6 |
| those two, and `HUGE=1`: huge pages under the hosts | 0.86 | 7.6 |

**A wrong guess.** We had reckoned that the first two would gain 0.13 s, since the dead gateway's homes would resend sooner. But the nodes need 9.4 core-seconds, which is 0.6 s of the four that are left. Reports that leave the hosts sooner only wait in the nodes, and are resent more.
But the ideal took 0.88 s in one run at 2cb7a38e, so the hosts alone would miss the target too. Both must get quicker.

Huge pages under the homes alone gave `BenchmarkHome` 8.5 to 9.3 µs, against 8.5 to 9.6, in four runs each. This time we saw that the pages were had.

These ran side by side, with `ORDER=1 ALARM=1`:

| | `storm-field`: p99 in two runs | packets sent | a quarter of `busy`: three storms | packets sent |
|---|---|---|---|---|
| as it is | 3.52, 3.25 | 3.1, 2.9 | 3.11, 2.86, 3.31 | 3.3 |
| `LEAD=700`: the first resend is 0.25 s sooner | 3.09, 3.10 | 3.2, 3.3 | 2.93, 2.97, 3.15 | 4.1 |
| `MARGIN=300 MOST=3`: an acknowledgement's is 0.2 s sooner, and the longest beat 120 ms | 3.22, 3.28 | 2.9, 2.9 | 2.94, 2.81, 3.22 | 3.3 |

**A sooner resend just reaches `storm-field`'s target, [as it did before](storm-beat.md#the-first-resend), and again we did not take it.** It costs `busy` a quarter more packets, which are what separate machines are short of. We did not try it with a site lost.
It would suit a cluster whose links are much faster than its cores.

## Fleets that nothing was tuned on

`experiments/drawn` draws the nodes, regions, homes, network and three dips from a seed. These are the first three that we drew for this, at `--scale 0.15`, with nodes and hosts together on four cores. Every run kept every promise.

| seed | | 7561ec7a: p99, s | ccad4084 | µs a home in the first storm: old, new |
|---|---|---|---|---|
| 70290 | six nodes at three sites, four regions, static, losses in bursts of 2 s | 3.41, 3.09, 3.21 | 2.47, 2.45, 2.25 | 207, 105 |
| 20637 | seven nodes at three sites, three regions, droop, slow lines | 2.96, 2.85, 2.88 | 2.36, 2.38, 2.35 | 174, 88 |
| 67853 | five nodes, five regions, static, quick lines | 2.28, 2.33, 2.32 | 1.33, 1.37, 1.47 | 178, 83 |

Three more ran at full size at 2cb7a38e, once each, with one core a node and another run beside them. All kept every promise.

| seed | | p99, s | µs a report |
|---|---|---|---|
| 74916 | seven nodes, 13 regions, droop | 2.63, 3.82, 2.35 | 101 |
| 16849 | five nodes at three sites, nine regions, static | 2.24, 2.49, 2.35 | 68 |
| 82911 | six nodes, 30 regions, static, losses in bursts of 2 s | 2.65, 2.76, 2.77 | 56 |

The first one's slow storm has [a page of its own](leaders-load.md).

## The sum

Three runs each, in two sittings, so the machine differed too. [The benchmarks](../docs/benchmarks.md) have the rest.

| | target | 4d05244e | 51bd5a66 |
|---|---|---|---|
| `storm-kill` | 0.8 | 0.96, 0.87, 0.87 | 0.95, 0.89, 0.88 |
| `storm-field` | 3.1 | 3.47, 3.17, 3.17 | 3.28, 3.40, 3.30 |
| a quarter of `busy`: its worst storm | 3 | 3.24, 3.24, 5.64 | 3.11, 3.21, 3.05 |
| its median storm | | 3.08, 2.96, 3.77 | 2.82, 2.87, 2.84 |
| µs a report: `storm-field` | 40 | 72, 62, 56 | 43, 62, 55 |
| µs a report: a quarter of `busy` | 40 | 65, 67, 80 | 71, 63, 62 |

**Every target is still missed.** Only `busy`'s later storms clearly gained, and that is most likely the simulator's receipts: its longest queue fell from 1.5 to 0.6 s. The 43 is from the run that had the most calm to subtract.

The third `storm-kill`, with seed 836928, does not count: its `waits_count` was false. `row` keeps only a run that breaks a promise, so we do not know which region was short.
One more run of that seed kept every region over 101%, which does not explain it. Its nodes used 0.84 cores before the dip, where other runs' used 1.5 or more. So our guess is that its arming took longer, and ended with a region short.
That guess was right: [G4](bugs/G4-half-a-share-held-by-nobody.md).
