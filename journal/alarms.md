# Alarms and history

**Today** every node works out one list of alarms, from the warnings that it can see. The console, `prearm status --check` and the metric `prearm_alarm` all read that list.
The fleet group's leader looks every 4 s, and records when each alarm began and ended. From the same looks it records the history, once a minute.

## The problem
Warnings were on one page only, nobody could say that they had seen one, and nothing remembered them. There were also two opinions of what was wrong. Several notices passed `status --check` for ever, though their Prometheus rules fired
after 5 to 20 minutes. Several warnings, such as `directory_stale`, failed the check and had no rule.

The rules were spread over a dozen files of `apiserver`, between its handlers. They were moved first, unchanged, to the cores `health` and `reserve`.

## Options
- **Read only the recorded list.** That is simplest, but says nothing without a quorum, which is when it matters.
- **Evaluate live on any node, and join that with the record.** Chosen. An alarm shows at once, with or without a quorum, and gets its number a few seconds later.
- **Replace the named Prometheus rules by one.** An earlier draft did. It drops 23 names that users route pages by, so it was rejected.
- **Keep them, and tie each code to its rule in a table.** Chosen. A notice becomes a warning after its rule's `for`, and a test compares the table with the file. One more rule covers every code that has none.

Our first table left out `region_unheard`, so the loss of a quorum paged twice. The test with a real Prometheus found that.

Two thresholds differed at first, so Prometheus could page while the console was calm. A test now holds each pair together.

| | Prometheus | the nodes | chosen |
|---|---|---|---|
| disk | 5 GB | 1.1 GB | Both at 5 GB: a notice that becomes a warning after the rule's five minutes, and at once under 1.1 GB. Lowering the rule would leave too little time to grow a volume |
| clock | 0.5 s | 1 s | Both at 1 s, which is the least that cluster time takes for a step |

Three rules about rates are in Prometheus alone.

One region's `contract_short` is a warning but no alarm: as one, it would page twice beside its cause, and be recorded after every dip. But where the cause is the notice `region_arming`, the console's bar was dark for five minutes.
So the console adds that warning from the capacity, which it already reads, unless the region has an alarm of its own. The metric `prearm_region_contract_short` has it too. `PrearmRegionShort` still waits, so that no dip pages.

## Who watches
If every node looked, calls would grow as the square of the cluster. So only the leader does, unless there is none. Then the five that could be elected do, and the winner records what it saw, so the loss of the quorum is itself in the history.
A new leader gives each open alarm the usual ten seconds, since its own election may hide the warning, and ending the alarm would lose the acknowledgement.

With a check-in every 20 s, the alarm for a region that was cut off began after 15.6 s in virtual time. In Chromium it was on another page after 18.1 s, for a region of 17 homes.

## Where the history lives
| | size, by arithmetic | |
|---|---|---|
| In each shard, by the minute and half hour, as in the draft | 390 kB a shard | exact, but adds work to every entry, and a plot needs every shard |
| In the fleet group, one series for each quantity | 200 kB a region | |
| In the fleet group, three quantities to a bucket, by the minute, ten minutes and hour | under 100 kB a region, which a test holds it to | chosen |

The price is that it is sampled, so a gap of under 4 s can be missed, and that nothing is recorded while the fleet group has no leader. Pay goes by the shards' own record of availability, which has neither fault.
