# B91: a node served a lost revision's series as that of a new one

- **Status.** Mended.
- **Found by** a tester of the operator's tools, on real processes, at ad17c4c.
- **Symptom.** An accepted loss undid revision 1, and a new revision 1 left a liar out. For up to 10 minutes, a node that had not restarted gave the old one's series: a peak of 0.461 MW for 0.453.
- **Cause.** A node keeps its latest chart under the numbers of the event and the revision, which are given again after a loss.
- **Fix.** The key also has the revision's epoch, and when it was made.
- **Test.** `apiserver.TestANodeDoesNotServeTheSeriesOfARevisionThatWasLost` fails without it.
- **Run again.** The tester's script passes on real processes.
- **Cost.** None.
- **Attacked.** The first script was run again on real processes, and passes. The key was read. Nothing came of it.
