# O50: a second loss can give a serial and a node's id again

- **Status.** Fixed. A node's key and certificate go by the last loss's number too, and the homes tell which serials are used. So add no node after a loss until the homes are back. See [forgotten time](../forgotten-time.md). The rest of this page is from before that.
- **Background.** It was what the fixes of [O31](O31-serial-signed-twice.md) and [O40](O40-node-key-given-twice.md) left. It was found by reading the first.
- **Symptom.** A loss is accepted, and a node is added. Another loss is then accepted, from nodes that never heard of the first. The next node gets the same id and key, in a directory with the same serial, which homes that hold the first do not fetch.
  *Read:* the same follows if one loss takes back over 100 changes, and for serials if six losses come with no change that lasts.
- **Cause.** Each loss skips a fixed number, from what its survivors hold. The authority remembers nothing.
- **Test.** `fleet.TestASecondLossSkipsWhatWasSignedAfterAFirstThatItNeverHeardOf` was expected to fail. It shows the two skips, and runs no nodes.
- **Way round.** Wipe the forgotten node. A further change of the nodes moves past the serial. `prearm recover` makes new keys, and a serial from the clock.
- **Why no larger skip helps.** The survivors and the authority hold the same whether or not the first loss happened. So whatever they work out from that, the first loss can have worked out too. Only the time differs.
- **The attempt that failed.** A loss skipped one more serial for each 10 s since the directory's, up to ten years' worth, and a number of ids that went by the minute. The expected failure then passed.
  But a theft must stay above any skip, which put its serial nine hours ahead of the clock. A restore from before the theft then got no higher a serial, and homes would refuse it: `bootstrap.TestARestoreFromBeforeATheftDisplacesItsDirectory` keeps that case.
  With the theft's serial left as it was, a thief that claims a great skip gets an ordinary directory above it, and `TestNoSkipLiftsAnOrdinaryChangeOverATheft` failed. Both are worse than this bug, so the change was dropped. The ids, too, only came to differ by chance.
- **What is left to try.** A serial in two parts, one for thefts and restores and one for the time of a loss, in directories, hellos and credentials.
  Ids have 16 bits, so they would need a further number in the key and the certificate. Neither of these was tried.
