# B1349: `pay --out` fails in a month with a statement that the first release exported

Fixed.

- **Found by** a tester of the operator's tools, on five real nodes at 1a9a2174, in three runs of three.
- **Symptom.** 7561ec7a closed a statement and exported it. After the upgrade, `prearm pay --out` wrote neither file, and asked for a new revision, which an expired statement cannot have. With the export made after the upgrade, it worked.
- **Cause.** Two tests decided where a revision's energy comes from, and they overlapped. `Server.writeEnergy` read the records of every revision of format 1, even one that has no files. `settler.earns` had already given such a revision's energy to the row with no device.
- **Fix.** Both ask `Revision.EarnsByRecords`, which holds only if there are records. That also mends a revision that was lost or given up. The other readers of stored files were read, and each allows for there being none: downloads, the export, the earnings and the check that nothing is paid twice.
- **Cost.** None. Format 2's bridge keeps the fault, so the files can be written only after the last commit.
- **Test.** `apiserver.TestAMonthsEnergyReadsNoFileOfAStatementThatTheFirstReleaseExported` fails without the fix.
- **Attacked.** The first case passes on real nodes. A revision that was lost or given up was not played.
