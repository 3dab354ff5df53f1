# O40: after an accepted loss, a node's id and key are given twice

- **Status.** Mended, within the limits of [O50](O50-second-loss-repeats-a-serial.md). It was the part of [O31](O31-serial-signed-twice.md) that its fix left.
- **Found by** a tester of the fix of O7, as a part of O31.
- **Symptom.** Node f is added, an accepted loss takes that back, and g is added. Both are node 6, with the same key. *Read:* whoever has f's folder can pass for g.
- **Cause.** An id is a place in the topology's list, which the loss took back. The authority derives the key from the id, and remembers nothing.
- **Fix.** A loss in the fleet group uses up the next 100 ids, as removed nodes with no names. So g is node 106, and every node refuses f's certificate as a removed node's.
- **Test.** `virtual.TestANodeAddedAfterAnAcceptedLossHasAKeyOfItsOwn` was the expected failure, and passes unchanged.
- **Run again.** On real processes g is node 106 and takes seats. f, started with its identity, is told that it has been removed, and exits.
- **Cost.** Some 8 kB in the fleet config for each such loss. A node whose adding was lost must be added again, with a new identity and an empty folder.
  Homes that took the lost directory believe f's key until the next one is signed.
- **Attacked.** By reading only: the skipped ids in the warnings, in the authority's check of an admission, and in a restore. Nothing was found beyond O50.
