# N2100: a dead node was said to be running, for a moment after each failed detour

- **Status.** Mended.
- **Found by** `TestTheLifeOfACluster`, which failed in 3 of about 20 runs on a busy machine, while [raw system calls](../fewer-wake-ups.md) were being tried. Without those it passed 16 times of 16, so they may have made the moment longer.
- **Symptom.** In a dip, just after a node was killed, `prearm cluster decide --stopped` was refused because that node "is running".
- **Cause.** A handshake that failed returned its closed connection beside the error. After a detour the link ignored the error, and took up that connection until its first read. Meanwhile the peer counted as heard, and in a dip a peer that is heard counts as congested.
- **Fix.** A failed handshake returns no connection.
- **Test.** `mesh.TestADeadPeerIsNotHeardWhenADetourToItFails` failed in 8 runs of 10 without it.
- **Cost.** None.
