# C900: after a restore, one home could add a megawatt to a test's log

Fixed.

- **Found by** a tester of the fix for [B746](B746-resent-reports-are-cut-to-a-forgotten-rating.md), on real nodes, with simulated homes that were changed to lie. No release has it.
- **Symptom.** Just after a restore, two homes rated 5.5 kW in all put 2 MW in a prequalification test's log (promise 8). With no restore, the log kept to the rating.
- **Cause.** A shard saves a report whole if it is dated up to an hour after a gap. `TestLog.Add` relied on the shard's cut. So did `Series.Estimated` for a carried report, which only a unit test has shown.
- **Fix.** Both cut the report to its device's rating.
- **Tests.** `settlement.TestOneHomeAddsNoMoreThanItsRatingToATestsLog` and `TestACarriedReportPutsNoMoreThanItsRatingInDoubt`.
- **No suspect.** A report that was saved whole did not make its home an `over_rating` suspect. The shard now judges a copy by the recorded rating, as it already did the home's offer. `apiserver.TestAReportThatIsSavedWholeStillMakesItsHomeASuspect` failed before.
- **Cost.** An honest home whose raise was forgotten is a suspect by its resent report too, until an hour later.

Attacked: a second reader read the changed checks, and tried nothing more.
