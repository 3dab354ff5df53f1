# V1650: two slow loads leave a turn at once

Mended.

- **Found by** CI, in `TestBlockSchedules/15` under order 1. No fault strikes in it.
- **Symptom.** A region turned from 60 kW of `static` to 70 kW of `droop`, in calm. Two chargers of 7.4 kW lost their shares 0.4 s apart, and it had 49.6 kW for 0.2 s. That is 1.2 kW under what the promise allows, which is 97% less one home.
- **Cause.** Chargers are too slow for `droop`, so their shares must pass to other homes. Such homes go one at a time, each when no other gap is open. But [a turn by depth](../tolerance.md) returned before that rule, and so gave a home that cannot serve the new product nothing, whatever the gap.
- **Fix.** In a turn by depth too, a large load that cannot serve the product keeps its earlier plan while the shard has under 97% of the lesser of its two shares, and is asked back soon (`widensGap` in `planner/turn.go`). It still goes if the depth leaves no room for it, if nobody could take over, or when the change's lease runs out.
- **A wrong guess.** We first took the chargers for steps too large for the line. A fix for that changed nothing, since they never reached the staircase.
- **What is left.** Loads of up to 2% of the share still go at once, as does a large one while the gap is under 3%. Making every such home wait for any gap is simpler, but keeps more of the earlier product in a shallow dip, and was not played.
- **Tests.** The schedule is kept. `TestASlowLoadWaitsForAnOpenGapInATurnByDepth` has the two chargers' decisions.
