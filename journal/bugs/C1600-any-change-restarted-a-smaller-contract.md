# C1600: any other change restarted a smaller contract

Fixed.

- **Found by** the promise check, in `amend` on slow nodes. A contract that was asked for at 56 s was confirmed at 183 s, after 572 other changes, and plans passed its limit meanwhile.
- **Cause.** An amendment held only for the very version of the fleet config that it was worked out from. Every token, seat move and step of a rollout makes a version. A smaller contract waits for its shards between two commits, so on slow disks one change a second starved it for ever.
- **What the comparison was for.** Taking it out ends the wait, and is no fix. It did three jobs, and each now has its own check.

| job | now |
|---|---|
| An edit must not undo another operator's, nor be recorded once its proposal has been given up | The config notes the version at which its schedule, proposal or epoch last changed. Only that overtakes an edit. It is noted in one place, by comparing, so a new command cannot forget it |
| A change that took nothing from any shard may take something by the time it is recorded, as after a split | The log works that out again, and refuses it only then |
| The shards that must hold a proposal may have changed | They are worked out again from the config that has the proposal. Any that is founded or given more after that keeps within it |

- **Tests.** `fleet.TestOnlyAChangeOfTheScheduleOvertakesAnAmendment`, and `virtual.TestOtherChangesDoNotRestartASmallerContract`, which makes token after token on disks whose syncs take 0.2 s.
