# N281: the quiet start began only once the disk was read

- **Status.** Fixed.
- **Found by** the promise check, in `nodes` with seed 375990417: no change was confirmed for 12 s, with one node down.
- **Cause.** A node opened its seats one by one, and each then began its [1.1 s of silence](../census.md). Two restarted nodes took 1.6 and 1.8 s to open theirs.
  They were still silent when the leader was killed, 2.2 s after their start. With no leader a census needs all five.
- **Fix.** For the seats that a node starts with, the silence counts from when it had its folder and its ports. A seat that is opened again, or that moves in, still waits afresh.
  Sixteen seats are opened at once, only the entries that are short enough to be a skip are read twice, and a snapshot is decoded during the census.
- **Tests.** `multiraft.TestReadingTheDiskCountsTowardsTheQuietStart` and `TestASeatThatIsOpenedAgainIsQuietAgain`.
- **Wrong turns.** We first decoded the snapshot only before the census. An heir gets its snapshot during the census, so two tests of moves failed. And on few cores the census would have waited for every snapshot.
