# R4005, K3009, K3005: FCR-N's books lack exports and salvage

- **Status.** Open
- **Found by** a tester who followed open leads (R4005, on real nodes of 0.3.0, twice), and a review of the journal.
- **Symptom.**
  - R4005: sell FCR-N, and export up to a time just after the sale. The last quarter-hour's records give 410, "exported and deleted", and the export has none of its homes. A later export has them all.
  - K3009: the measured log of FCR-N is in no export, and is deleted with its time.
  - K3005: `salvage` writes a lost disk's tallies, but `device resave` takes only reports. Forgotten tallies that are over a day old stay `missing`.
- **Cause.** `apiserver.refuseDeleted` goes by the export's `Before`, but an export takes only deposits that are filed and wholly older. The log and the tallies were built apart from the reports' tools.
- **Proposed fix.** Refuse by the shard's own `Expiry`. Export the log, and teach `device resave` tallies.
- **Test.** Marked as expected to fail: `apiserver.TestATallyThatIsCalledExportedIsInTheExport` (R4005). None shows K3009 or K3005 yet.
