# N12: an emptied node never caught up over a slow line

- **Status.** Mended.
- **Found by** the review of 4872d94.
- **Symptom.** With 240,000 homes and a line of under about 10 Mbit/s, an emptied node was sent its snapshots again and again.
- **Cause.** Every call between seats had 10 s, however large it was, and all of a node's groups share its line.
- **Fix.** A snapshot or a chunk of history has one more second for each 16 KiB.
- **Test.** `apiserver.TestAnEmptiedNodeCatchesUpOverASlowLine`, at the long depth, fails without it.
- **Run again.** The node caught up in 15 s at 20 Mbit/s, in 39 s at 8, and in 92 s at 5.
- **Cost.** A refill whose receiver stalls, but stays connected, is given up later: after about 200 s for a snapshot of 3 MB.
- **Attacked.** A tester of this fix ran the review's case again, as a test, and read the change. Nothing was found.

## It came back with the one log

- **Symptom.** After [the engine changed](../one-log.md), the test failed at 5 Mbit/s: 188 MB in five minutes, and no group caught up.
- **Wrong guesses.** Snapshots in parts, and the mesh's pacing. A trace showed that no snapshot was sent: the logs had not been cut, so the node was refilled by appends of up to 2 MB.
- **Cause.** A roll call waits 1 s for the call before it, and then overtakes it. The follower rejected it, as it lacked the entries, and the library sent those again.
  So every second or so another copy joined the line, until each had too small a share to arrive in its time.
- **Fix.** While a call of over 64 KiB has been on its way for over 1 s, the leader ignores later answers that would only have it send that follower's entries again ([overtake.go](../../internal/cluster/multiraft/overtake.go)).
  To Raft they are lost messages. Where every call ends within 1 s, nothing changes.
- **Not built.** A longer wait at the follower would hold up every group behind one large call. A snapshot for each emptied seat would leave the same fault in the log after it.
- **Test.** `multiraft.TestEntriesOnASlowLineAreSentOnce` counts 12 copies in 15 s without the fix, and one with it.
- **Run again.** The node caught up in 23 s at 20 Mbit/s, in 43 s at 8, and in 80 s at 5, where the line carried 48 MB.
- **What remains.** Large appends of one group can still overtake each other. The later one is then rejected, and sent again after the earlier has arrived.
