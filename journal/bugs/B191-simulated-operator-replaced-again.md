# The simulated operator sent a replacement again that had landed

- **Status.** Mended. The fault was the simulator's, and not the cluster's.
- **Found by** a tester of the core, at 4de064be. B28's page had seen it once.
- **Symptom.** The promise check's `meter` trial could not be judged, in two runs of two on a busy machine.
- **Cause.** The operator gives a replacement 2 s. That call also settles nearby events again, which takes longer while homes respond. So it sent the replacement again, and once a device had been left out of that event every copy was rightly refused.
- **Fix.** The client's error says that the trace is replaced (`client.ErrReplaced`), and the operator then goes on. Every event is settled again at the end of a run. No limit, fault or seed changed.
- **Test.** `observe.TestAReplacementThatHasLandedIsNotSentAgainForWantOfARevision` fails without the fix.
- **Cost.** None. A replacement whose own answer is lost is still sent again.
- **Second reader.** [Accepted](checker.md#b191s-simulated-operator), by reading: it weakens no fault test. Only a failed revision is let pass, and the final settlement must still make it.
