# O1211: status says to call homes back, and the call is refused

Fixed. It came with [B1150](B1150-call-homes-doubts-nothing.md)'s fix, and was never released.

- **Found by** a second reader of that fix, on five real nodes, in two runs of two.
- **Symptom.** The homes had followed a later restore. An earlier one was started by the guide's commands, which confirm the roster before they look at the status. `directory_superseded` gave `prearm cluster call-homes` as its only remedy, and that was refused. Before the roster was confirmed, it worked.
- **Cause.** The warning did not know of the authority's new condition.
- **Fix.** Once the roster is confirmed, the remedy is to restore again.
- **Tests.** `health.TestHomesAreToBeCalledBackOnlyWhileTheAuthorityWouldAgree` and `virtual.TestHomesAreNotCalledBackToARestoreThatWasConfirmed`. The tester's script passes.
- **Cost.** An operator who follows the guide's commands still needs that second restore, even if the first had never run, and so had missed nothing.
