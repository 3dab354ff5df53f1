# Earlier benchmarks

**Today**'s figures are in [the benchmarks](../docs/benchmarks.md). This page measured an earlier version, whose nodes still had `--packet-rate`.
It has the only runs of overload, floods, a long history and other stores.

## Against the baseline

The *wait* runs from the end of an event until a device knows that its report is saved and its fresh plan recorded; the targets are for its p99.
The baseline is d681182 (tagged `baseline`) and the final commit is 377bcb1; the only later change to the product, c3b00c6, makes seats take turns at snapshots. Both ran 240,000 devices on one otherwise idle
32-core AMD EPYC virtual machine, whose host had other tenants: five nodes of 4 cores, and the devices on the other 12. The two were run alternately, three times each,
with fresh seeds. The scenario files are the same in both, and each commit used its own simulator.

```sh
prearm sim run scenarios/NAME.yaml --node-cores 4 --seed N
```

Every run is shown, in order. All 24 exited 0, and none lapsed a lease or lost a record. The final commit left no device unfinished.

| | target, ms | baseline p99, ms | | final p99, ms | |
|---|---|---|---|---|---|
| `storm` | 1,000 | 1,396, 1,274, 1,226 | **missed** | 673, 630, 1,433 | **missed in one** |
| `storm-kill` | 2,000 | 1,665, 1,716, 18,042 | **missed in one** | 880, 870, 1,699 | met |
| `storm-home` | 3,000 | 2,005, 2,027, 22,802 | **missed in one** | 1,354, 1,298, 1,714 | met |
| `storm-home-kill` | 4,000 | 2,980, 2,957, 6,735 | **missed in one** | 1,517, 1,441, 1,509 | met |

**The host was busy in the third round, so compare the commits by the first two.** In the baseline's three rounds of four scenarios, the machine's cores waited 12, 12 and 3,767 s
in all for the host's; in the final commit's, 6, 2 and 233 s. We have that by the round, not by the run, so it does not prove that the host caused a miss.
In the baseline's third `storm-kill` the simulator fell 3.4 s behind, too far for its waits to count, and deliverable power fell to 82.7%; its third `storm-home` left two devices unfinished.
The previous measurement, at 6524531, missed the storm's target in two of three runs (1,434 and 1,131 ms), also on a busy host.

The faster storm is nearly over when `storm-kill` strikes; see [faults at the true peak](#faults-at-the-true-peak).

| final commit | `storm` | `storm-kill` | `storm-home` | `storm-home-kill` |
|---|---|---|---|---|
| wait p50, ms | 555, 487, 1,050 | 580, 568, 1,154 | 812, 782, 984 | 881, 787, 890 |
| wait p99.9, ms | 678, 644, 1,547 | 978, 932, 1,740 | 1,621, 1,574, 1,953 | 1,912, 1,865, 1,920 |
| slowest device, ms | 683, 652, 1,601 | 1,002, 981, 2,313 | 2,248, 2,675, 2,611 | 3,095, 2,921, 3,001 |
| time to saved, p99, ms | 570, 549, 1,261 | 718, 774, 1,501 | 994, 906, 1,148 | 1,115, 1,039, 1,095 |
| hosts' worst lag, ms | 50, 70, 109 | 51, 134, 145 | 80, 60, 62 | 142, 64, 119 |
| least deliverable power in any region, % | 101.2, 101.1, 101.1 | 101.2, 101.1, 101.3 | 101.3, 101.2, 101.3 | 101.3, 101.2, 101.3 |

| both commits | `storm` | `storm-kill` | `storm-home` | `storm-home-kill` |
|---|---|---|---|---|
| storm CPU a device, µs: baseline | 125, 114, 111 | 124, 124, 100 | 190, 187, 108 | 177, 178, 122 |
| final | 52, 49, 86 | 54, 54, 79 | 91, 84, 104 | 82, 73, 81 |
| calm, cores in all: baseline | 2.02, 1.99, 1.89 | 2.09, 2.07, 2.69 | 2.17, 2.11, 3.43 | 2.13, 2.07, 2.90 |
| final | 0.73, 0.67, 1.20 | 0.67, 0.73, 0.87 | 0.78, 0.73, 0.94 | 0.83, 0.71, 0.78 |
| seeds: baseline | 12744, 23481, 31682 | 10636, 27278, 28642 | 30902, 17424, 26772 | 4802, 14346, 11500 |
| final | 25600, 4658, 14922 | 23614, 14695, 30069 | 27876, 918, 15773 | 22223, 19329, 6325 |

## On separate machines

Virtual machines, an MTU of 1500, and [the procedure for many machines](../internal/sim/multihost/README.md#on-many-machines). Each node had a machine of
4 cores, and for each node three more such machines played the devices. **All of a machine's packets pass through one thread of a tunnel,
which uses its cores and carries about 250,000 a second.** Speeds differ between machines by up to a factor of two. So nodes ran with
[`--packet-rate`](packet-rate.md): 280,000 for 240,000 devices, and 220,000 for more, with hosts held to 150,000. Without it `storm` took 1,514 ms.

Every run had a fresh seed, kept every promise, lapsed no lease and re-armed every device. The hosts' worst lag was 45 ms.

| | target, ms | p99, ms | p50, ms | slowest device, s | |
|---|---|---|---|---|---|
| `storm` | 1,000 | 928, 979, 892 | 708, 764, 750 | 1.2 | met |
| `storm-kill` | 2,000 | 1,411, 1,126, 1,199 | 885, 836, 825 | 2.5 | met |
| `storm-home` | 3,000 | 1,796, 1,716, 1,715 | 1,046, 979, 1,046 | 4.7 | met |
| `storm-home-kill` | 4,000 | 2,054, 2,073, 2,147 | 1,052, 1,078, 1,233 | 6.0 | met |
| `growth` | 4,000 | 5,819\*, 4,874, 5,221 | 3,157\*, 3,248, 3,518 | 20.4 | **missed** |
| `growth-kill` | 5,000 | 6,122\*, 5,787, 6,024 | 3,003\*, 3,457, 3,453 | 24.2 | **missed** |

The first four rows and the starred runs are at 0fd47fe's gateway; the others are at 2901fd9's, which allows for its own pacing.

**Those runs predate [answering acknowledgements first](acknowledgements-first.md).** With it, on five such machines, one of them slow, `storm` took
978, 999 and 1,002 ms, against 993 and 1,031 without. The growth rows were run again at 377bcb1, once each, with the devices on 24 machines of 8 cores:

| | seed | p50, ms | p99, ms | p99.9, ms | slowest device, s | |
|---|---|---|---|---|---|---|
| `growth` | 629980 | 2,922 | 4,936 | 6,147 | 20.5 | **missed** |
| `growth-kill` | 808824 | 2,994 | 5,522 | 8,296 | 21.9 | **missed** |

Both kept every promise, lapsed no lease, and settled all 2.4 million records. On five nodes with 800,000 devices, which is the same load on each, that change had
taken p99 from 5,008 ms to between 4,378 and 4,652. At full size no such gain shows in `growth`.

**What remains in `growth`** is the cost of a packet on these machines. Each is 85% busy, and carrying packets takes more of it than the node does.
A bare echo of the two exchanges (`experiments/floor`, once, at 280,000 a second, with no delay, loss or
replication) took 0.6 s for 240,000 devices and 2.5 to 3.0 s for 2.4 million. A report's resend must outlast that queue, and 2% of homes need one.
We do not know that it would meet its target on a faster network. With no network at all, a third of it (five nodes, and 800,000 devices on the other 12 cores of one
machine) took 3,792, 4,765 and 3,960 ms at cdc843c, and in turn with those 4,971, 3,930 and 4,269 at 7ba7b54. But there the simulator ran 0.2 to 0.4 s behind.

| at the peak, over half a second: the median machine | node or host, cores | tunnel | whole machine | most memory |
|---|---|---|---|---|
| node, 240,000 devices | 1.3 to 1.6 | 0.7 to 0.8 | 2.8 to 3.1 of 4 | 0.5 GB |
| node, 2.4 million | 1.6 to 1.7 | 0.9 | 3.0 to 3.1 | 1.3 GB |
| host, 2.4 million | 1.1 to 1.2 | 0.5 to 0.6 | 1.8 to 2.0 | 0.3 GB |

### From 5 to 15 nodes

`growth --scale 0.5`, which is 1.2 million devices on a home network, once each.

| nodes | p50, ms | p99, ms | a node's peak memory |
|---|---|---|---|
| 5 | 5,474 | 7,782 | 1.7 GB |
| 10 | 2,602 | 3,822 | 0.9 GB |
| 15 | 1,668 | 2,787 | 0.7 GB |

### A thousand machines

`scenarios/thousand.yaml` is a storm, a storm with a node losing power at its peak, and the largest region cut off for longer than a
lease. **It has run on 40 machines, not a thousand.** We asked three times for 996, and also for 500, 250 and 100, and none of those could be had.
So the cost to a node of hearing from 990 machines, and their clocks, are unmeasured.

It ran once, at d6a30fb with seed 17177: five nodes of 4 cores with `--packet-rate 160000`, an observer, and 34 hosts of one core with about 7,060
devices each, 240,000 in all, on a home network. The node that lost power dropped its unsynced writes, and was back 10 s later.
`prearm sim check` found **every promise kept**: 720,000 records with none missing, and no device unfinished. No lease lapsed outside the cut.

| the wait, ms | target | p50 | p99 | p99.9 | slowest | saved, p99 |
|---|---|---|---|---|---|---|
| a storm | 3,000 | 1,263 | 2,115 | 2,587 | 6,339 | 1,724 |
| with the loss of power | 4,000 | 1,357 | 3,007 | 3,971 | 10,314 | 2,496 |
| released 4.7 s before the cut heals | | 1,111 | 7,026 | 10,397 | 17,592 | 6,703 |

| | |
|---|---|
| To act | p99 0.54 s; the slowest 0.66 s |
| Deliverable power | at least 100.9% in every connected region. During the cut the whole fleet fell to 71%, and was at 83% by its end |
| 97% reported | 0.7 s after the loss of power; 15.2 s after the cut healed |
| The cut region | reported as nothing after 119.3 s; 99% held a plan 4.8 s after healing |
| Clocks | bounded to within 4.3 ms of the observer's; the hosts' worst lag was 63 ms |
| A node's machine, in its busiest second | 2.7 to 3.1 of 4 cores, 1.6 to 2.2 of them the node's; up to 160,000 packets. At most 550 MB, and 137 drops in the run |
| A host's machine | 10 to 20% busy over the run |

Two earlier rehearsals on 30 machines also kept every promise. One had 984 host processes, to try the gathering of that many histories.

## The other targets

These were measured on one otherwise idle 32-core AMD EPYC machine with one disk, with 240,000 devices and five nodes of
4 cores unless said, at commits a2b84ec and d8d3a88; **a † marks figures from the final commit**, 377bcb1, and a ‡ those from 6524531. The scenarios are `storm` cut down to 10 s. Every run is shown, and
each kept every promise. A name such as `kill` is the run `experiments/measure WORK kill`; see
[experiments](../experiments/README.md). The simulator's worst lag was at most 180 ms (460 in overload). Differences under 150 ms are noise.

| target | measured | |
|---|---|---|
| A pause or a cut costs at most 1 s over a kill | at most 0.2 s | met |
| A node's return causes no second storm | at most 2.4 cores | met |
| 97% is reported within 2 s of a kill | 0.23 to 0.49 s‡ | met |
| Uneven regions: the busiest node within 1.5× the median | 1.03× | met |
| Overload: within 20% of the best rate, leases expired | 18%‡ below the earlier commits' best, by the medians | met, narrowly |
| The same after every device has rebooted | 7%† below its own best, by the medians; 21%† in the worst of three rounds | met by the medians |
| Under 1 GB a node; under one core in calm | at most 514 MB‡, in a flood; 0.60 to 0.67 cores‡, and just after arming 0.67 to 0.94†, but once 1.20† on a busy host | met, but for that run |
| 300 events stored change little | p99 no worse, memory 12% more | met |
| Ten consoles and an export add under 10% | p99 no worse | met |
| A flood lapses no lease | none lapsed; a storm during it took 1.3 s‡ | met |
| At most 4× the CPU of a bare echo | 3.8 to 4.0×†, with the calm work that goes on | met, narrowly |

### Faults at the true peak

The storm is nearly over when `storm-kill` strikes. These strike the leader 0.15 s after the release, and give it back 4 s later.

| | p99, ms | slowest device, ms | 97% reported after, ms | cluster's cores for 3 s after the return |
|---|---|---|---|---|
| `storm` | 792, 665, 820 | 799, 678, 830 | | |
| `kill` | 752, 713, 900 | 1,098, 1,013, 1,117 | 267, 145, 292 | 1.3, 1.2, 1.4 |
| `pause` | 855, 825, 896 | 1,269, 1,202, 1,032 | 537, 499, 548 | 2.3, 2.0, 2.4 |
| `isolate` | 901, 864, 865 | 1,030, 1,084, 891 | 3,845, 2,849, 3,851 | 1.3, 1.3, 1.4 |
| `storm`‡ | 673, 716, 678 | 694, 739, 718 | | |
| `kill`‡ | 789, 765, 791 | 887, 957, 985 | 322, 227, 488 | 1.3, 1.2, 1.1 |
| `pause`‡ | 910, 880, 861 | 1,128, 1,106, 1,015 | 543, 531, 528 | 2.4, 2.2, 2.1 |

At 6524531 capacity was reported later after a kill than it had been: 7d0ffd4, run in turn with it, took 123, 143 and 147 ms.

The observer asks each node in turn, the isolated one too, and that one can vouch for nothing until it is back. A storm
takes 15 core-seconds in under a second; a return takes at most 7 in three, calm and catching up included.

### Uneven regions

With 60% of the devices in one region (`uneven`), p99 was 658, 628 and 655 ms, and the busiest node used 1.01, 1.03 and
1.01 times the median's CPU. The smallest region's p99 was 658, 623 and 662 ms, and the quiet devices' 659, 628 and 655.
[Going straight to the leader](gateways.md) is less fair, and no faster.

### Overload

Nodes of one core are sized for 60,000 devices. In `expired` the fleet is cut off until every lease (40 s) has run out. In
`overload` it reboots, so each device needs a third exchange, to date its report. The rate is 99% of the devices over p99.

| `expired`, devices | p99, ms | thousands a second |
|---|---|---|
| 60,000 | 686, 698, 746 | 87, 85, 80 |
| 120,000 | 1,004, 1,240, 1,112 | 118, 96, 107 |
| 240,000 | 2,599, 2,867, 2,413 | 91, 83, 98 |
| 240,000‡ | 2,897, 2,695, 2,326 | 82, 88, 102 |

Two or three of those runs shared the machine, on separate cores. These had it to themselves, and the two commits took turns.

| `overload`, devices | 7ba7b54: p99, ms | thousands a second | final†: p99, ms | thousands a second |
|---|---|---|---|---|
| 60,000 | 698, 638, 671 | 85, 93, 89 | 574, 619, 760 | 103, 96, 78 |
| 120,000 | 1,014, 1,125, 1,324 | 117, 106, 90 | 1,186, 1,272, 1,283 | 100, 93, 93 |
| 240,000 | 2,991, 3,128, 3,934 | 79, 76, 60 | 2,656, 2,581, 3,244 | 89, 92, 73 |
| 240,000 below the best, round by round | | 32, 28, 33% | | 14, 4, 21% |
| the same, by the medians | | 28% | | 7% |

Between the two, a gateway short of cores began to send its replies before it opens more. Part of the gain is a lower best: against 7ba7b54's, the final commit is 15% below.

Every device finished in every run. Once the queue outlasts the resend timer, copies are served as well as requests, and the
last devices sit in their back-off; after a reboot, each late reply also costs an exchange. This test first found [a cliff](overload.md);
the journal has that, and runs with 480,000 devices.

### Cost

| | |
|---|---|
| A node's peak memory | 341 to 358 MB† in `storm`, 318 to 324 MB‡ after 100 s of `calm` |
| Calm, seconds 60 to 100, capacity read once a second | 0.63, 0.67, 0.60 cores‡ in all, with two clusters on the machine at once |
| Disk writes | 2.25, 2.27, 2.25 MB/s‡ in all: 39 GB a node a day ([why](renewals.md)) |
| Ten minutes with snapshots (`day`, once, on a busy machine) | 0.64 cores, 3.11 MB/s |
| A device's day, both ways, with IP and UDP headers | 9,700 packets, 0.99 MB (`go test ./internal/sim/virtual -run LittleData -v`) |

### History

`past` has every device report 300 events through real gateways, eight to a request: 72 million reports, 3.5 GB a node. It posts
each event's trace, and settles every tenth. A three-line [patch](../experiments/variants/history.patch) to the shard keeps
those reports from using up the simulated devices' numbers. `history` then plays the storm on a copy, three times with one seed.
The files were in the page cache, and the shards lack a year of half-hourly availability.

| | empty | 300 events |
|---|---|---|
| storm p99, ms | 792, 665, 820 | 652, 660, 775 |
| peak memory, MB | 348, 368, 352 | 388, 395, 412 |
| from starting a killed node until all its seats follow, s | | 2.4, 2.4, 2.5 |
| export of an old statement as CSV, s | | 0.6, 0.7, 0.7 |

### Onlookers and floods

With ten consoles' requests and one export after another (`onlookers`), p99 was 691, 626 and 760 ms, against 792, 665 and
820. The console polls, so the capacity stream is not in this. The exporting node used twice the median's CPU, and 451 MB.

`flood` sends noise, forgeries and old requests, 143,000 a second, for longer than a lease, and then a storm breaks. Run once‡ on the
EPYC, it lapsed no lease, but p99 was 1,256 ms, which is over a storm's target; 7d0ffd4, just before it, took 1,104. On a quiet
32-core Intel Xeon, at 271e14e, no lease lapsed and p99 was 561, 714 and 620 ms. Six earlier runs were on that machine with its
processors and disk saturated by other work. No lease lapsed there either, but in four the storm was not over 15 s later,
and in two deliverable power fell to 74 and 78%. That was before [slow disks](slow-disks.md) were provided for.
`go test ./internal/sim/virtual -run Flood` does the same in small, with replays taken off the wire.

### Against the floor

`floor` is the same two exchanges, echoed. Each ran just before its storm, and the two commits took turns.

| | floor | ours | ratio |
|---|---|---|---|
| CPU a device, µs: 7ba7b54 | 14.0, 14.9, 13.9 | 64.3, 61.3, 58.8 | 4.59, 4.11, 4.23 |
| final† | 13.6, 14.2, 14.8 | 54.2, 54.5, 57.5 | 3.99, 3.84, 3.89 |
| p99, ms: 7ba7b54 | 289, 297, 277 | 786, 777, 725 | 2.7, 2.6, 2.6 |
| final† | 284, 254, 287 | 666, 708, 746 | 2.3, 2.8, 2.6 |

The margin under 4 is less than the floor's own spread. Ours counts all that the nodes did for 5.3 s. Calm alone would use 16 to 17 µs† a device in that time, and without it the ratio is
2.7 to 2.8†. What remains is the kernel's work on packets, and applying each request five times.

### Against etcd and JetStream

Run in turn with ours, on the same 20 cores: `engines -dir DIR -engine A-lease -attempt 5s`, and `-engine C`, built in
[`experiments/engines`](../experiments/engines/README.md).

| | p50, s | p99, s | nodes' CPU, s | peak memory, GB |
|---|---|---|---|---|
| prearm | 0.67, 0.59, 0.66 | 0.78, 0.72, 0.77 | 17, 15, 15 | at most 1.8 |
| JetStream, a message a device | 1.40, 1.41, 1.32 | 3.24, 3.12, 3.20 | 32, 32, 30 | 1.3 |
| etcd, a lease a device | 11.0, 10.6, 10.8 | 22.6, 21.2, 21.0 | 348, 324, 319 | 2.4 |

**The work differs.** They store one record a device, handed over by one client with 2,048 in flight; etcd also grants a
lease. They take no device's packets, and decide no plan. Ours is two sealed exchanges with each device, each committed, and
the plan. Against that, their client shared their cores, while our devices had twelve more. Given batches of 500 records,
either stores the storm in 0.2 to 0.4 s: the gain is in batching, not in the engine.

## After the resends were changed

This section has every run of 6861651, beside the baseline, 5725bc2, and the [ideal](honest-measure.md#the-ideal): nodes that answer at once and store nothing.
Each run had a fresh seed. Each with real nodes kept every promise and held every region at 97%. No node of 6861651 is told its speed.
**One rule has changed since:** 1deba20 dropped a quick resend that [fed an overload](newest-first.md#growth). The rows have not been run again.

### On one machine

240,000 devices and five nodes, on a 32-core AMD EPYC virtual machine. The two commits took turns, each with its own simulator. p99 in seconds, in the order run.

```text
experiments/row PREARM storm-field 1 [--ideal]
```

That moves the dip forward and ends the run 8 s after the release, when up to 166 devices were not done. They count as waiting for ever.
One-core rows ran two at a time, on 16 cores each.

| | cores | target | baseline | 6861651 | ideal | | µs a device: baseline; 6861651 |
|---|---|---|---|---|---|---|---|
| `storm` | 4 | 1 | 0.91, 0.74, 0.73 | 0.68, 0.80, 0.68 |  | met | 59, 52, 54; 40, 47, 40 |
| `storm-kill` | 4 | 2 | 0.88, 0.89, 0.93 | 0.99, 0.99, 0.96 |  | met, but **11% slower** | 55, 51, 53; 43, 43, 47 |
| `storm-home` | 1 | 2.5 | 3.62, 2.90, 3.01 | 3.20, 4.09, 2.52 | 2.12 | **missed** | 83, 71, 76; 60, 68, 48 |
| `storm-home-kill` | 1 | 3.5 | 3.44, 3.34, 3.44 | 3.14, 3.27, 3.77 |  | **missed in one** | 66, 64, 67; 48, 50, 59 |
| `storm-field` | 1 | 3 | 4.10, 3.54, 3.72 | 3.40, 4.49, 3.23 | 2.80 | **missed** | 90, 78, 82; 58, 71, 51 |
| `storm-field-kill` | 1 | 4 | 4.41, 4.19, 4.27 | 3.57, 3.79, 4.41 |  | **missed in one** | 75, 66, 67; 48, 51, 64 |
| `storm-field` | 4 | 2.5 | 2.67 | 2.56, 2.47, 2.96 | 2.43 | **missed in two** | 124; 77, 64, 115 |
| `storm-starved` | 4 | 3.5 | 5.14, 4.91, 5.08 | 3.78, 5.40, 3.38 | 6.45 | **missed in two** | 96, 96, 97; 63, 77, 55 |

**The machine's host was busy, so read differences under a fifth with care.** In one round of four runs its cores waited between 3 and 256 s in all for the host's. The second runs of
`storm`, `storm-home`, `storm-field` on one core and `storm-starved` had 235 s of that, against 38 to 116 for the other rounds of those rows.
The other four rows ran on a second such machine. We know the waiting by the round, so it does not prove that the host caused a miss.

The ideal is no floor under overload. It always names a wait of 300 ms and answers every copy, so when starved it is slower than a real node.

### Again on separate machines

Virtual machines with an MTU of 1500, by [this procedure](../internal/sim/multihost/README.md#on-many-machines). Each node had a machine of 4 cores; a one-core node was pinned to one of them.
13 or 14 machines played 240,000 devices, and the runs ended 4 to 8 s after the release. `growth` had 15 nodes and 2.4 million devices on 40 machines, and ended 17 s after it.
A kill struck node 1. On four cores the baseline had its `--packet-rate`: 280,000, or 220,000 for `growth`.

| | cores | target | baseline | 6861651 | ideal | |
|---|---|---|---|---|---|---|
| `storm` | 4 | 1 | 1.85, 1.75, 1.72 | 1.21, 1.08, 1.12 | 1.04 | **missed** |
| `storm-home` | 4 | 3 | 2.47 | 1.95 |  | met |
| `storm-home` | 1 | 2.5 | 3.20 | 2.89 | 1.65 | **missed** |
| `storm-home-kill` | 1 | 3.5 | 3.51 | 3.18 | 2.00 | met |
| `storm-field` | 1 | 3 | 3.83 | 3.18 | 2.63 | **missed** |
| `storm-field-kill` | 1 | 4 | 4.55 | 3.78 | 2.96 | met |
| `growth` | 4 | 4 | 8.28 | 9.91 | never | **missed** |
| `growth-kill` | 4 | 5 |  | 9.69 |  | **missed** |

**All of a machine's packets pass through a tunnel that uses its cores, and machines differ by up to a factor of two.** These were slow: against the ideal, over half of `growth`'s devices were not done when the run ended.
On a faster set, earlier builds with nearly the same rules gave:

| | p99, s | target | |
|---|---|---|---|
| `storm` | 0.87, 0.84 | 1 | met |
| `storm-home`, 1 core | 2.23 | 2.5 | met |
| `zone-loss`, with real loss of power: the storm before; the one in which the zone dies; the next | 2.68; 3.44; 2.997 | 3.5 and 3, for the last two | met, narrowly |
| `growth` | 5.33 | 4 | **missed** |
| 240,000 devices on one core: 75% in one region; 1% sending everything 100 times | 5%; 4% more | 15% | met |
| [The same](newest-first.md#why-an-uneven-fleet-took-twice-as-long) with 1.2 million on nine nodes | 3%; 15.4% more | 15% | **missed** for noise |

### What remains

| miss | bottleneck |
|---|---|
| One core | The core is full for about 2 s, and about a third of that is the kernel's work on packets. The slowest homes then need most of a second. |
| `storm-field`, 4 cores | The homes' network: the ideal is 0.07 s under the target. |
| `storm-starved` | Only replies can tell homes to wait longer, and about half have had none since the cores were taken. Their copies fill the node. |
| `storm-kill` | Not traced. It was already 5% slower [after the new resends](resends.md#the-figures). |
| `storm`, separate machines | The tunnel: the ideal misses too. |
| `growth` | Each machine is 90% busy, and the node has a third of it. The queue outlasts the timer, so homes resend into it. Without the quick resend, a slightly earlier build on the same machines took **7.61 s**. |
| Half the CPU for each device | On the home network it fell by about a fifth, from 76 to 60 µs by the medians. The ideal used 46. |

### Other targets

| target | measured | |
|---|---|---|
| An ailing node adds at most 1 s over a kill | at most 0.28 s, in 36 cases in virtual time | met |
| 99% are done within 4 s of the end of a cut or an outage | at most 3.7 s, in virtual time | met |

## Before reports were vouched for

These were the benchmarks of b633552, and of the commits that added signatures.

The *wait* runs from the end of an event until a device knows that its report is saved and its fresh plan recorded. The targets are for its p99.
Except where it says otherwise, this page has every run of b633552, in turn with df663d5, which gave every node an equal part of the homes. Each run had a fresh seed, kept every promise, and held every region at 97%.
Figures are p99 in seconds, in the order run. Misses are in bold.

### b633552 on one machine

240,000 devices and five nodes, on a 32-core AMD EPYC virtual machine that ran nothing else. Each commit used its own simulator.

```text
experiments/row PREARM storm-field 1
```

That moves the dip forward and ends the run 8 s after the release, when up to 13 devices were not done. They count as waiting for ever. The one-core rows ran two at a time, on 16 cores each.

| | cores a node | target | df663d5 | b633552 | node CPU for a device, µs: df663d5; b633552 |
|---|---|---|---|---|---|
| `storm` | 4 | 1 | 0.80, 0.73, 0.72 | 0.73, 0.76, 0.73 | 50, 43, 42; 50, 50, 52 |
| `storm-kill` | 4 | 2 | 0.95, 0.96, 0.95 | 0.95, 0.96, 1.00 | 41, 43, 42; 47, 47, 49 |
| `storm-home-kill` | 1 | 3.5 | 2.79, 2.66, 3.04 | 3.12, 3.17, 3.19 | 43, 39, 47; 42, 47, 46 |
| `storm-field` | 1 | 2.6 | **3.02, 2.89, 3.08** | **3.23, 3.34, 3.26** | 47, 43, 50; 53, 57, 53 |

**On one core the newer commit is slower, by 14% and 8% in the medians.** The cause has not been traced. Its first resend comes later, and its calm costs more, which the five seconds of CPU include.

#### What the bug fixes cost

These ran in turn on such a machine, one at a time, before and after [the fixes](bugs/README.md). No difference shows.

| | cores a node | 4872d94 | 207bdce | node CPU for a device, µs: 4872d94; 207bdce |
|---|---|---|---|---|
| `storm-kill` | 4 | 1.00, 1.04, 0.92 | 1.00, 0.96, 1.00 | 51, 51, 49; 52, 52, 50 |
| `storm-field` | 1 | **3.27, 3.41, 3.17** | **3.24, 3.26, 3.33** | 55, 58, 48; 55, 53, 56 |

Then homes began to [sign their reports](bugs/S13-what-a-stolen-node-leaves.md#forged-reports-stayed-in-the-books), and **the wait is now about three times as long.** These too ran in turn on such a machine, and kept every promise.
Many other fixes lie between each pair of commits, so not all of the difference need be the signatures'.

| | cores a node | commits | before | after | node CPU for a device, µs: before; after |
|---|---|---|---|---|---|
| `storm-kill` | 4 | 4872d94, efc0263 | 0.99, 0.92, 0.96 | **3.24, 3.26, 3.16** | 48, 47, 49; 171, 169, 171 |
| `storm-field` | 1 | ad17c4c, a1ab1ee | **3.70, 3.23, 3.32** | **9.50, 9.96, 9.64** | 63, 49, 52; 102, 102, 101, which is all that one core has in those 5 s |
| `storm-kill` | 4 | 4872d94, 4e8a253 | 0.96, 0.96, 0.96 | **3.10, 3.21, 3.30** | 48, 53, 49; 173, 174, 176 |
| `storm-field` | 1 | 4872d94, 4e8a253 | **3.58, 3.31, 3.32** | **9.63, 10.41, 9.29** | 61, 55, 58; 100, 101, 101 |

The last two rows have all of the fixes. For the last, the run was made 12 s longer, on both commits. As `experiments/row` plays it, it ends 8 s after the release, when 9%, 16% and 41% of the homes were still waiting.
The slowest of those three shared its host's processors with other work.

Every other figure on this page is from before the signatures. Expect every target here to be missed.

### b633552 on separate machines

`growth` has 2.4 million devices, on 15 nodes of 4 cores and 40 hosts of 3, by [this procedure](../internal/sim/multihost/README.md#on-many-machines). The machines are virtual, with an MTU of 1500.
All of their packets pass through a tunnel that uses their cores, and speeds differ from set to set. These runs were all on one set, and `growth` was ended 18 s after the release.

| | target | df663d5 | b633552 | ratio of the medians |
|---|---|---|---|---|
| `growth`: the wait | 4.8, or a ratio of 0.65 | 6.19, 6.15, 6.05 | **5.49, 5.82, 5.69** | **0.92** |
| `growth`: saved | 3, or 0.45 | 5.50, 5.39, 5.39 | **3.97, 3.73, 3.87** | **0.72** |
| `growth-kill`, with node 4 killed | 5.5 | | **6.00** | |

The median home now waits longer, 3.8 s against 3.2, because it holds its acknowledgement. In the storm these machines carried about 190,000 packets a second each.
The homes' own 4.4 packets therefore need 3.7 s, before any round trip and any traffic between nodes. [The journal](uneven-machines.md#what-remains) has what limits the rest.
