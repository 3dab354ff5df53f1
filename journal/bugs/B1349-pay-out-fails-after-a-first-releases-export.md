# B1349: `pay --out` fails in a month with a statement that the first release exported

Open. No fix has been tried.

- **Found by** a tester of the operator's tools, on five real nodes at 1a9a2174, in three runs of three.
- **Symptom.** 7561ec7a closed a statement and exported it. After the upgrade, `prearm pay --out` wrote neither file, and asked for a new revision, which an expired statement cannot have. With the export made after the upgrade, it worked.
- **Cause.** `Server.writeEnergy` calls `copyEnergy` for every revision of format 1, even one that has no files. `settler.earns` has already given such a revision's energy to the row with no device.
- **Test.** None in this tree.
