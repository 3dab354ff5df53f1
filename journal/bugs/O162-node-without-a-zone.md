# O162: a cluster that was being given zones could not replace an old node, or be restored

- **Status.** Mended.
- **Found by** a tester of the operator's tools, and the restore by reading.
- **Symptom.** The guide gives zones to a cluster by adding nodes that have them. Meanwhile `cluster replace` of an old node was refused for having no zone, though the guide says that it keeps the dead node's. So were `restore` and `recover`, without `--nodes`.
- **Cause.** The check for a forgotten zone took every node for a new one.
- **Fix.** A node that had no zone may be succeeded by one that has none. Any other is refused as before.
- **Test.** `topology.TestANodeWithNoZoneCanBeSucceededAmongOthersThatHaveOne`.
  A second reader took the exception out, and it failed, for the replacement and for the restore.
- **Run again,** on real processes: with a sixth node in a zone, an old one was replaced, and a backup was restored into new folders.
- **Cost.** None.
- **Attacked.** On real nodes, with a sixth node in a zone: a new node with none was refused, a dead one with none was replaced, and a backup was restored. Nothing was found.
