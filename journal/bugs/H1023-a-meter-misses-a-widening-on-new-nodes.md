# H1023: a meter that had outlived its profile's nodes heard of no widening

Fixed, by 98907a3b.

- **Found by** a tester of the clients and connectors, on real processes, at 1b2866d4.
- **Symptom.** All five nodes were replaced while the meter ran, and the envelope was widened to FCR-D. The meter kept its band of 49.8 Hz, and logged nothing. Five events' ends were out by 0.13 to 0.55 s. With one old node kept, they were within 0.02 s.
- **Cause.** `runReferenceMeter` asked the profile's nodes for the band, though it posted to their successors.
- **Fix and cost.** The meter asks for its band at the nodes that it posts to. That client had no anchor, so it would have stopped a meter of the high side: it has one now. It costs nothing.
- **Test.** `client.TestAMeterAsksNewNodesForItsBandOnceItsOwnAreGone`.
- **Run again.** After that commit, the same steps on real processes did not show it.
