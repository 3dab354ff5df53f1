# A client leaves a node that falls silent

**Problem.** A node that loses power breaks no connection. A change that was on its way there waited 40 s, or 10 minutes if it settled an event, before the client tried another node.

| option | |
|---|---|
| A shorter timeout | A smaller contract or a slow disk truly takes that long |
| TCP's keep-alives | They do not run while data is unacknowledged, and a paused node's kernel answers them |
| HTTP/2's pings | The API serves only HTTP/1.1 |
| Send to two nodes at once | It doubles the slow changes, and some changes cannot be repeated |
| **Ask `/healthz` while waiting** | Chosen: every 2 s, with 4 s to answer |

To go on is as safe as after a broken connection: [the fence](bugs/O17-given-up-change-lands-later.md#the-fence) refuses a late copy. The last node is waited for in full, so a cluster that is slow everywhere still answers.
A change that cannot be repeated, such as making a token, goes on only if it was never sent.

In virtual time such a change takes under 7 s. It was not timed on real machines. If only its own connection is lost, and the node still answers others, it waits the 40 s.
