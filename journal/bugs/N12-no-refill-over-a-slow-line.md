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
