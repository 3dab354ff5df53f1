# N3002: a stopped node's notes are lost with the peer that holds them

- **Status.** Open. It costs time, and never an answer.
- **Found by** a tester, on five real nodes in zones of two, two and one.
- **Symptom.** The lone node was stopped with SIGTERM, and the zone that held its [notes](../notes.md) was lost before it started again. Three sound nodes waited, though its machine had stayed up. After SIGKILL they go on. Five that stop in turn likewise leave all their notes on the last.
- **Cause.** A note is in one place at a time, and a node that stops cannot know whether its machine will stay up.
- **What we tried,** on paper.
  - *Keeping a copy as well.* Let E stop, and leave its note with A. In one history A and B die, and E starts on its machine beside C and D. In the other, C and D are cut off, E starts elsewhere by A's copy, and saves a report with A and B. Those three die, and the first machine starts. C, D and that machine cannot tell the two apart, so at most one of the two starts may go on.
  - *Three places, of which a start must empty two:* the machine and a peer in each zone. That mends this case. But after a reboot the loss of either zone then stops the group, where today only one does.
  - *Handing over only as the machine shuts down.* A node that is stopped first, and rebooted or moved afterwards, then has no notes at all. That is how most planned work is done.
- **Way out.** `prearm cluster decide --stopped`, with the nodes that are lost.
- **Test.** `multiraft.TestACleanStopIsAsSafeAsACrash`, which is marked as known to fail.
