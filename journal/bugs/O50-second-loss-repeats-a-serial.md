# O50: a second loss can give a serial and a node's id again

- **Status.** Open. It is what the fixes of [O31](O31-serial-signed-twice.md) and [O40](O40-node-key-given-twice.md) leave. It was found by reading the first.
- **Symptom.** A loss is accepted, and a node is added. Another loss is then accepted, from nodes that never heard of the first. The next node gets the same id and key, in a directory with the same serial, which homes that hold the first do not fetch.
  *Read:* the same follows if one loss takes back over 100 changes, and for serials if six losses come with no change that lasts.
- **Cause.** Each loss skips a fixed number, from what its survivors hold. The authority remembers nothing.
- **Test.** `fleet.TestASecondLossSkipsWhatWasSignedAfterAFirstThatItNeverHeardOf` is expected to fail. It shows the two skips, and runs no nodes.
- **Way round.** Wipe the forgotten node. A further change of the nodes moves past the serial. `prearm recover` makes new keys, and a serial from the clock.
- **Why no larger skip helps.** The survivors and the authority hold the same whether or not the first loss happened. So whatever they work out from that, the first loss can have worked out too. Only the time differs.
- **What is left to try.** A skip that grows with the time of the loss. It must stay below the serial of any theft that was lost, which is the time in milliseconds, so thefts and restores would need a coarser scale with room between.
  Ids have 16 bits, so they would need a further number in the key and the certificate. Neither was tried.
