# N1901: nodes that had just started made the others seem starved

Partly fixed. It costs time, and once named the wrong nodes.

- **Found by** an operator's trial, on a machine so crowded that all five nodes waited for a processor.
- **Symptom.** One node was killed and two restarted. The other two were named in `node_slow`, and their homes were sent to the two that were catching up. Naming came to take 15 readings and not three, for other reasons. After that, with every node stopped for 28 ms of each 40, the two were still passed over as late, in five restarts of five.
- **Cause.** A node's wait for its processor is a running mean that starts at nothing. Two such means were the median of four, so an ordinary wait was far above it.
- **Fix.** A peer's wait counts towards the median only once it has been heard for 0.7 s. A node that has no such peer judges nobody's processor.
- **Test.** `laggard.TestNodesThatHaveJustStartedMakeNoOthersSeemStarved`.
- **Left.** In one real run after the fix, sound nodes were passed over after three restarts of five, four nodes in all against ten before. None was named. We suppose that the mean is still low at 0.7 s, and noisy.
  By the same rule of twice the median, a node that has lost 70% of its processor is not named while the others lose a fifth of theirs. In one crowded run it was first named after 29 s, and only for moments.
