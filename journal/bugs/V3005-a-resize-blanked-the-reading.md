# V3005: a plot's reading went blank when a banner resized it

- **Status.** Mended
- **Found by** an auditor of the tests, who traced a test that had failed now and then.
- **Symptom.** An alarm's banner shrinks the plot. The reading under a still pointer then went blank, until the pointer moved.
- **Cause.** A resize makes a new chart, which knew nothing of the pointer.
- **Fix.** The plot remembers where the pointer is, and tells each new chart.
- **Test.** `TestTheConsoleChangesOnlyWhatWasMeant` holds the pointer still again, and resizes the plot under it.
- **Cost.** None.
- **What failed.** We first thought that the plot had moved from under the pointer, and had the test keep moving it. That hid the fault.
