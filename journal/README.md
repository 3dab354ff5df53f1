# Journal

One file for each decision. Each opens with what is true today. The rest is history: the problem, the options with their numbers, the choice, and our wrong guesses.
A *target* is one that we set ourselves; [the benchmarks](../docs/benchmarks.md) list them. A *spike* is a throwaway program in [`experiments`](../experiments/README.md).
Besides [the glossary's words](../docs/glossary.md), older sections use a gateway's former ones: a *clerk* is now a worker, and a gateway's *lane* a batcher. The *beat* is the interval between a shard's commits.

| | |
|---|---|
| The job | [the number](main-job.md), [making the storm fast](storm.md), [resends](resends.md), [the newest first](newest-first.md), [their first timer](resend-timer.md), [gateways](gateways.md), [overload](overload.md), [a slow network](packet-rate.md), [uneven machines](uneven-machines.md), [between nodes](between-nodes.md), [acknowledgements first](acknowledgements-first.md), [behind the gateway](cost-behind-the-gateway.md), [the cost of calm](calm.md), [renewals](renewals.md), [earlier benchmarks](earlier-benchmarks.md) |
| The reserve | [lease arithmetic](lease-arithmetic.md), [the planner](planner.md), [loans](loans.md), [the hand-over](hand-over.md), [long events](long-events.md), [fresh power](fresh-power.md), [restoring load](restoring.md), [the fallback](fallback.md), [droop](droop.md), [changing the contract](contract-changes.md), [what a shard believes](belief.md) |
| Replication | [the engine](replication-engine.md), [the census](census.md), [failover](failover.md), [slow disks](slow-disks.md), [seats](seats.md), [zones](zones.md), [history on disk](history-on-disk.md), [cluster time](cluster-time.md), [backup](backup.md), [upgrades](upgrades.md), [bad entries](bad-entries.md), [state hashes](state-hashes.md), [disasters](disasters.md) |
| The home | [the transport](transport.md), [keys](keys.md), [the envelope](envelope.md), [the device](device.md), [old disks](old-disks.md), [revert timers](revert-timers.md), [state on flash](agent-state-on-flash.md), [the agent's size](agent-footprint.md) |
| The operator | [who may do what](access.md), [the drills](drills.md), [a stolen node](stolen-node.md), [settlement](settlement.md), [long reports](long-reports.md), [the meter's trace](meter.md), [retention](retention.md), [dating reports](ties.md), [placing reports](placement.md), [the console](console.md) |
| Testing | [the simulator](simulator.md), [its hosts](host.md), [a hostile world](hostile-world.md), [an honest measure](honest-measure.md), [the checker](checker.md), [replay](replay.md), [the audits](audits.md), [the runs of fault schedules](fault-runs.md), [the bugs it found](bugs.md), [later bugs](bugs/README.md), [the promise check](promise-check/README.md) |
