# The benchmarks' runs

**Today** [the benchmarks](../docs/benchmarks.md) have only the latest figure for each row. This page has the runs beside them: the first release, 7561ec7a, and the commits since.
[Earlier benchmarks](earlier-benchmarks.md) has those before it.

The *wait* runs from the end of an event until a device knows that its report is saved and its fresh plan recorded. Waits are p99, in seconds.
The *ideal* is the same wait against nodes that answer every packet at once and store nothing. Misses are in bold.

## Every row at one commit

The new build is c65263b0, and the old is the release 631aee1e. Every run kept every promise.

**`busy` on separate machines,** in this order. No lease lapsed, no record was missing, and every home finished. The last column is what other tenants took from each node during the storms.

| build | the seven waits | mean | to "saved" | packets from a home | taken, % |
|---|---|---|---|---|---|
| old, while we copied 300 MB to each machine | 6.2, 5.9, 6.1, 5.9, 6.3, 8.3, 7.0 | 6.5 | 5.0 to 7.1 | 2.7 to 3.0 | 17, 6, 9, 10, 9, 6, 6 |
| new | 6.1, 6.7, 5.6, 5.3, 5.4, 6.1, 5.8 | 5.9 | 4.5 to 6.2 | 2.5 to 2.8 | 9, 3, 6, 6, 7, 8, 7 |
| old | 6.0, 5.8, 6.0, 6.6, 6.8, 6.0, 6.2 | 6.2 | 4.9 to 5.8 | 2.7 to 2.8 | 3, 13, 6, 7, 8, 5, 7 |
| new | 6.5, 6.1, 5.5, 6.0, 5.6, 5.3, 8.9 | 6.3 | 4.5 to 7.4 | 2.5 to 2.9 | 23, 8, 4, 23, 14, 6, 6 |
| old | 6.0, 6.9, 6.1, 6.4, 8.7, 6.3, 7.5 | 6.8 | 5.4 to 6.7 | 2.8 to 3.0 | 4, 10, 11, 8, 25, 3, 5 |
| new | 6.1, 5.4, 5.9, 5.7, 5.9, 5.3, 5.9 | 5.7 | 4.6 to 5.5 | 2.5 to 2.8 | 10, 7, 6, 12, 5, 4, 10 |
| old | 6.6, 6.1, 7.0, 11.4, 6.4, 6.7, 6.4 | 7.2 | 5.4 to 10.2 | 2.7 to 3.1 | 19, 9, 23, 10, 3, 8, 4 |
| new, with a site lost from the third storm to the fifth | 7.5, 6.9, 8.2, 8.7, 8.6, 8.0, 6.8 | 7.8 | 5.7 to 7.6 | 2.5 to 3.1 | 2, 8, 20, 26, 7, 5, 3 |
| new, on 14 other machines | 5.4, 4.2, 4.7, 4.3, 4.2, 4.7, 4.6 | 4.6 | 3.4 to 4.3 | 3.8, then 2.5 to 2.7 | 10, 5, 47, 4, 9, 3, 20, 9, 13, 11, 7, 5, 4, 36 |
| new, on 28 | 5.0, 3.7, 3.4, 3.5, 3.4, 3.4, 3.6 | 3.7 | 2.6 to 3.8 | 6.4, then 2.9 to 3.3 | 2 to 29; the median 11 |

The copying spoilt the first run, so the benchmarks leave it out, and we made one more. The need is 4.4 packets for each home, over the sum of the nodes' best seconds: 3.1 s on seven nodes, 2.0 on 14 and 1.1 on 28.
The gain in packets comes from the second storm on, since a storm paces the next. The first still goes by calm's forecast, and the more nodes there are, the more copies it has.

**`large-site-loss`** took 18.7 s, and 30.6 with a site lost, where 50b16309 took 18.3 and 42.8. 24 homes had not finished the second storm after 65 s. Tenants took 4, 1, 6, 4, 17, 15, 3, 12, 1, 33, 13, 9, 11, 9 and 25% from the nodes.
No lease lapsed, and the record that was too high in the earlier run did not recur.

**`thousand`** ran on 491 hosts, since a thousand would have cost more machine time than was left. Its storms took 8.7, 13.4 and 9.6 s, where 81f9f3e4 took 14.4, 13.7 and 12.6. A home sent 7.8, 4.9 and 3.0 packets, against 13.5, 12.4 and 11.2.
This time the node was frozen and then killed, with no cut of its power, and the MTU was 1500. Tenants took 7, 1, 11, 20 and 31% from the nodes. The ideal was not run again.

**On one machine,** in turn. The last column is the core-seconds that tenants took in the new build's runs. In the old build's they took under 5.

| | old | new | taken |
|---|---|---|---|
| `storm-kill` | 0.85, 0.86, 0.84 | **0.95, 0.93, 0.94** | 2, 4, 2 |
| its nodes' CPU for a home in the first 5 s, µs | 61, 61, 55 | 64, 65, 66 | |
| `storm-field` | 3.16, 3.20, 3.29 | **3.41, 4.33, 3.41** | 0, 39, 0 |
| its median wait | 1.55, 1.61, 1.73 | 1.76, 2.86, 1.86 | |
| `busy-dead-node`, the best and worst storm | | 8.4 to 8.8, 8.4 to 8.7, 8.4 to 8.7 | 3, 415, 7, with the next |
| `busy-slow-node` | | 8.6 to 9.5, 8.4 to 9.0, 8.4 to 9.1 | |

**Both small storms are slower than in the last release,** by 11% and 7% in the median, and beyond its range. The median home is later too, so we suspect the reports' short spread, but did not test that. In the second `storm-field` three homes had not finished.
In the first `busy-slow-node`, with the seed 249819, a region's deliverable power fell under 97%. Its history was not kept. We played that seed three more times, on machines of 8 cores. Each time the region r070, of 220 homes, stayed at 86 to 88%, and the fleet was short by 0.01 to 0.03 MW before the node slowed.
So we suspect that seed's homes, and not the slow node, but did not play it with a sound one. Those crowded runs took 8.7 to 14.9 s.

The rows that these replace were from several commits. So are those for an operator's jobs, which stay: enrolling and restarting are from 32c9bbfb, and the rest from b4318f4e.

## 9e5abcd4 against the first release

They ran in turn, three times each, by the commands in the next section. Each used its own simulator. Every run that ended kept every promise, and its waits count.

| | target | 7561ec7a | 9e5abcd4 |
|---|---|---|---|
| `storm-kill` | 0.8 | 3.28, 3.29, 7.21 | **1.80, 0.84, 1.16** |
| its nodes' CPU for a home in the first 5 s, µs | | 178, 176, 181 | 81, 60, 80 |
| `storm-field` | 3.1 | 10.42, 9.49, 15.68 | **3.45, 3.38, 3.88** |
| a quarter of `busy`, the worst storm | 3 | 11.58, 11.41, none | 2.95, **5.37, 3.47** |
| its median storm | | 9.41, 9.57, none | 2.83, 2.80, 2.61 |
| its last storm, over its first | 1.25 | 0.92, 0.86, none | 1.08, **1.80**, 0.81 |
| its nodes' cores in calm | | 3.27, 3.27, none | 1.26, 1.55, 1.90 |
| core-seconds that other tenants took from each set of runs | | 357, 20, 1,450 | 418, 110, 215 |

- The third `busy` of 7561ec7a was stopped after 520 s, with no figures. In its third `storm-field`, 33 homes had not finished.
- The simulator took readings up to 0.47 s late at 7561ec7a, and 0.10 s at 9e5abcd4.
- The slow storms cost more CPU for the same work. In `busy`, those of 5.37 and 3.47 s took 102 and 83 µs a home, and the others in those runs 63 to 72. Its other 19 storms took 2.52 to 2.99 s.
  We do not know when in each set the other tenants took their time, so it is not shown that they were the cause.
- 9e5abcd4's seeds were 964023, 608612 and 704861 for `storm-kill`; 839306, 471219 and 478225 for `storm-field`; and 788635, 160934 and 841511 for `busy`.

## On one machine

51bd5a66 and the first release ran in turn, three times each, with fresh seeds. The later d8417e8a ran by itself, on another machine of the same kind. Every run is shown, in order, and every one kept every promise.

| | target | 7561ec7a | 51bd5a66 | d8417e8a |
|---|---|---|---|---|
| `storm-kill`: 240,000 homes, five nodes of 4 cores, one killed at the peak | 0.8 | 5.86, 3.15, 3.14 | **0.95, 0.89, (0.88)** | **2.08, 0.91, 0.92**
| `storm-field`: the same homes on a poor network, five nodes of 1 core | 3.1 | 13.2, 9.3, 9.8 | **3.28, 3.40, 3.30** | **3.30, 3.23, 3.18**
| a quarter of `busy`: 250,000 homes in 100 regions, seven nodes of 1 core; the worst of seven storms | 3 | 13.4, 9.7, 12.2 | **3.11, 3.21, 3.05** | **3.68, 4.38, 3.70**
| its median storm | | 11.5, 9.4, 9.9 | 2.82, 2.87, 2.84 | 3.50, 3.69, 3.35
| its last storm, over its first | 1.25 | 0.80, 1.02, 1.06 | 0.95, 0.89, 0.88 | 1.01, 0.83, 1.03
| its seven nodes' cores in calm, together | | 4.0, 3.2, 3.3 | 1.7, 1.7, 1.5 | 1.6, 1.7, 1.7
| all nodes' CPU for a home in the first 5 s of `storm-kill`, µs | | 215, 172, 168 | 69, 63, 61 | 60, 60, 62
| all CPU beyond calm's for a report, with what is put off, µs: `storm-field` | 40 | not measured | **43, 62, 55** | **55, 63, 56**
| the same, in a quarter of `busy` | 40 | not measured | **71, 63, 62** | **72, 67, 71**

- `storm-kill` took 2.31, 0.89 and 1.16 s at 3217d090, and 0.88 to 1.32 in six logged runs of 4b8c9d67. 5b9443ae removes [a cause of the slow runs](killed-gateway.md). In turn, 4b8c9d67 took **0.82, 0.86, 0.93** without that change and **0.88, 0.92, 0.87** with it. The other scenarios have not been timed with it.
- In d8417e8a's `busy` the simulator had 9 cores, where the others' had 11, and packets waited in it for up to 1.0 s. That may be why it was slower: two noisy runs [beside an earlier build](killed-gateway.md#a-quarter-of-busy) showed no slowing.
- The wait in brackets does not count as a result. That run's [`waits_count`](../internal/sim/check/README.md) was false, which means that a region's deliverable power fell under 97%. Its signs were those of [a bug](bugs/G4-half-a-share-held-by-nobody.md) that is mended.
- Other tenants of the host took 753, 18 and 20 core-seconds from the runs of 7561ec7a, and 52, 29 and 11 from those of 51bd5a66. So the first figures of 7561ec7a are too slow. In that `storm-field`, 7 homes had not finished by the end.
- `storm-kill` is limited by the simulator, whose homes share 12 cores: its ideal took 0.88 s, in one run. Part of the gain in each row of waits is the newer simulator's.
- `storm-field`'s target is 1.1 times its ideal, which took 2.79 s.
- At 51bd5a66 the simulator took readings up to 0.08 s late, and a packet or a write waited in it for up to 0.6 s. That counts as waiting. At 7561ec7a readings were up to 0.4 s late.
- Three [fleets that were drawn at random](a-flat-profile.md#fleets-that-nothing-was-tuned-on), with 35,000 homes for each node of 1 core, took 2.2 to 2.8 s in eight storms, and [3.8 s in one](leaders-load.md).

The machine is virtual, with 32 AMD EPYC cores. Each commit used its own simulator. The first row had the machine to itself, and the other two ran side by side:

```text
experiments/row PREARM storm-kill 4
TAIL=20 taskset -c 0-13 experiments/row PREARM storm-field 1
taskset -c 14-31 experiments/row PREARM busy 1 --scale 0.25
```

For d8417e8a each of those two had 16 cores, with another run on the other 16.

## On separate machines

`busy` has a million homes in 100 regions, through seven dips. It ran on seven nodes of 4 cores at three sites, and 16 hosts, by [this procedure](../internal/sim/multihost/README.md#on-many-machines).
The machines are virtual, with an MTU of 1500, and their packets pass through a tunnel that takes half of their CPU. Their speeds vary by up to twice. Each figure is from one run, and each column from another set of machines.

| | target | 7561ec7a | 476e03dd |
|---|---|---|---|
| p99 wait in the worst storm, s | 7.4, which is 1.3 times the ideal's 5.7 | 50 | 6.6 |
| in the other six | | 20 to 49 | 5.6 to 6.4 |
| the last storm, against the first | 1.25 | 0.92 | 1.04 |
| the worst storm with a site lost at a peak, in two runs, s | 10 | not run | **12.7, 10.4** |
| the slowest home in those, s | 30 | | **32, 36** |
| settling and fetching the seven statements, s | 60 | 340 | 27 |
| a node's peak memory, GB | 2 | 5.1 | 1.71; **2.05, 2.02** with a site lost |
| a node's cores in calm | 0.3 | 0.7 to 1.0 | **0.33 to 0.56** |

All three runs kept every promise, and no lease lapsed. The hosts took readings up to 0.1 s late. Packets or writes queued in them for up to 0.7 s, which counts in the waits, and for 1.6 s in the ideal's run.

On the same machines 2b98474d took 6.3 s, and 11.6 and 10.6 with a site lost. The journal has [every run on them](congestion.md#the-question-for-separate-machines), and [slower ones on others](busy-on-machines.md).

### Six million homes

`large-site-loss` ran at 50b16309, on 15 nodes and 32 hosts of 8 cores. Its first storm is `large`'s.

| | target | measured |
|---|---|---|
| p99 wait, s | 16.5, which is 1.3 times the ideal's 12.7 | **18.3** |
| with a site lost at the peak, s | 15 | **42.8** |
| the slowest home in each, s | 30 | **37, 65** |
| promises broken | 0 | **1**: one record of 12 million was [18% too high](six-million.md#one-record-in-36-million) |
| the fleet's least reserve; leases lapsed | 97%; 0 | 101.7%; 0 |
| enrolling and arming; settling both events, s | | 156; 36 |
| a node's cores in calm; in a storm | | 0.8; 2.0 |
| a node's peak memory, GB | | 4.9 |

The nodes' links were the limit. A host ran 0.8 s late, and 1.4 s in the ideal's run, which makes that target more lenient.
Two earlier runs, on 96 hosts, kept every promise. They took 39 and 30 s, or 58 and 50 with a site lost. [The journal](six-million.md) has them all.

### 500 machines

`thousand` has 240,000 homes, a node that loses power, and a region that is cut off. It is meant for 1,000 machines, but only 500 were to be had. It ran at 81f9f3e4, on five nodes of 4 cores and 494 hosts.
It kept every promise. Its three storms took **14.4, 13.7 and 12.6 s**, and the ideal's first took 3.5. [The journal](thousand-machines.md) says why. Both this run and `large` predate [pacing by what the links carry](congestion.md).

## An operator's jobs

Five nodes and the command shared four cores of a quiet machine, with 2.4 million homes and one event. The two builds ran in turn. Times are in seconds.
The target for enrolling, excluding and restarting is a fifth of the first release's time.

| | 7561ec7a | 32c9bbfb |
|---|---|---|
| enrol half as many homes | 84, 58, 59 | **42, 36, 32** |
| the same, until their pair keys are derived too | 84, 58, 59 | **114, 101, 99** |
| settle | 5.8, 4.2, 4.2 | 4.4, 3.5 |
| export CSV | 7.7, 6.1, 6.0 | 2.1, 2.2 |
| export Parquet | 7.6, 5.2, 5.3 | 4.5, 5.1 |
| exclude one home, the median of three | 5.5, 4.7, 4.0 | **2.8, 3.0** |
| close the statement | 7.1, 6.2, 6.3 | 4.3, 4.3 |
| list strays | 8.4, 8.2, 7.9 | 1.7, 2.0 |
| restart a node after those | 10.9, 10.8, 12.9 | **4.1, 4.6** |

The third run of 32c9bbfb did not fit in the time that we had. Enrolling was timed apart, with `-homes 1200000 -regions 24 -cores 0-3 -stages rest`.

```text
go run ./experiments/jobs -prearm PREARM -homes 2400000 -regions 48 -cores 0-3 -hurry -stages rest,statements,restart
```
