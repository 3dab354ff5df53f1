# O40: after an accepted loss, a node's id and key are given twice

- **Status.** Open. It is the part of [O31](O31-serial-signed-twice.md) that its fix leaves.
- **Found by** a tester of the fix of O7, as a part of O31.
- **Symptom.** Node f is added, an accepted loss takes that back, and g is added. Both are node 6, with the same key. *Read:* whoever has f's folder can pass for g.
- **Cause.** An id is a place in the topology's list, which the loss took back. The authority derives the key from the id, and remembers nothing.
- **Test.** `virtual.TestANodeAddedAfterAnAcceptedLossHasAKeyOfItsOwn` is expected to fail.
- **Way round.** Wipe a node whose addition was lost. If its folder may be in other hands, replace the node that got its id with `--stolen`.
- **What is left to try.** Let a loss skip ids, as it skips serials. That needs a topology with gaps. No change was tried.
