# O168: an export takes the reports of a dip that is no event yet

- **Status.** Open. No fix was built, for lack of time.
- **Found by** a tester of the operator's tools, on real processes.
- **Symptom.** The meter missed a dip, so its 299 reports were strays. Once they were past the retention period, an export took them, with no word. The recording was then imported, and the event could never be settled. The reports are in the export's CSV files.
- **Cause.** Only an open event holds an export up.
- **What is left to try.** Stop at reports that fit no event. False trips are such reports too, and never become events, so the operator would need a way to let them go.
- **Test.** `apiserver.TestAnExportKeepsTheReportsOfADipThatIsNoEventYet` is expected to fail.
