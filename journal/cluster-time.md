# Cluster time

**The problem.** Leases need no wall clock. Settlement does: a device dates its activation from the last time a node
told it, and the date decides which event the activation belongs to. Events that lie 5 s apart are separate, so a node
whose clock is a minute out would file reports under the wrong event, or under none. Any node can lead any shard, so
one bad clock in five reaches a fifth of the fleet.

**Options.** These were weighed by argument; only the last was built.

| | one wrong clock | without a quorum |
|---|---|---|
| The leader's wall clock | believed while it leads | works |
| The same, clamped so that it never goes back | a jump forward is kept for ever | works |
| Time committed by the fleet group | believed while that node leads, unless voted on | stops, and shards must work without that group |
| The median of the nodes' clocks | outvoted | works with any three nodes, which a shard needs anyway |

**What we do** (`internal/mesh/time.go`). The pings that find dead peers, five a second, carry the sender's monotonic and
wall readings. A node turns each into an offset from its own monotonic clock, and takes the median of the offsets heard
in the last 5 s, its own among them. Between pings, and when alone, it counts on its monotonic clock. Each offset is
low by one trip across the network: nothing beside 5 s, so we do not correct it.

Three details each close a hole.

- **A node that has just started has no time.** Trusting its own clock until peers are heard is the obvious start, and with
  "never go back" it makes a clock that was an hour fast at boot an hour fast for good. So the time is zero, which means
  unknown, until there are three clocks. It costs nothing: a ping is the first frame of every connection, so a node that
  has won an election has heard two peers.
- **With fewer than three clocks the offset is held.** Otherwise a node that is cut off, and whose clock then jumps, would follow it.
- **When the median goes back, time runs at half speed** until it is caught up. Standing still would give every activation in
  that period one date.

**Checked** in virtual time: with one clock an hour out, either way, every node stays within 1 ms of the truth, while that
node is connected, cut off, and restarted alone (`TestClusterTimeIgnoresOneWrongClock`). With all five set back 10 s, time
keeps rising and agrees with them 25 s later.

**Not covered.** Two wrong clocks among three that hear each other, or a majority of wrong ones, are believed; run NTP, from more
than one source. "Never goes back" is one process's promise: two nodes differ by about the spread of the good clocks, and a
restarted node remembers nothing.

The same pings bound each peer's monotonic clock from below (`Mesh.Heard`), which is what lets a new leader carry leases
over from the old one. That uses no wall clock.
