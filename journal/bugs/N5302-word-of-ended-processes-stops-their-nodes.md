# N5302: after clocks go back, word of ended processes stops their nodes

- **Status.** Open. It costs a restart, and never an answer. It came with [generations](../one-run-votes.md#two-processes).
- **Found by** a tester of that fix, on seven real nodes whose wall clocks were set by `--wall-offset-file`.
- **Steps.** One node is paused. The other six lose power, and start with their clocks two minutes back, which is longer than they had run. The seventh returns, and all six stop at once: "a later process of this node has been started".
  After a restart of all seven, a few seconds apart, five stopped likewise. The last release runs on.
- **Promise.** Line 391, that no wrong clock stops nodes from connecting. The service's restart mends it, but a node that stops so drops its notes. So a group that has another seat down then waits for that one.
- **Cause.** A generation begins from the wall clock, and can rise only until the first census ends. Whoever alone remembers a higher one, and is heard after that, seems to tell of a successor.
  A node that once started with its clock ahead keeps so high a generation through later starts, so it is exposed until the true time has passed that.
- **Proposed fix.** Keep the last generation in the data folder, and begin above both that and the clock. Only an empty or old disk with a wrong clock would then be left.
- **Test.** `multiraft.TestWordOfAnEndedProcessStopsNoNode`, which is marked as known to fail.
