# N1901: nodes that had just started made the others seem starved

Fixed. It cost time, and once named the wrong nodes.

- **Found by** an operator's trial, on a machine so crowded that all five nodes waited for a processor.
- **Symptom.** One node was killed and two restarted. The other two were named in `node_slow`, and their homes were sent to the two that were catching up. Naming came to take 15 readings and not three, for other reasons. After that, with every node stopped for 28 ms of each 40, the two were still passed over as late, in five restarts of five.
- **Cause.** A node's wait for its processor is a running mean that starts at nothing. Two such means were the median of four, so an ordinary wait was far above it.
- **First fix.** A peer's wait counts towards the median only once it has been heard for 0.7 s. A node that has no such peer judges nobody's processor.
  In one real run sound nodes were still passed over after three restarts of five, since the mean had by then risen only three fifths of the way.
  And by the rule of twice the median, a node that had lost 70% of its processor was not named while the others lost a fifth of theirs.
- **Fix.** The first naps count alike, so the mean is true from the start. [The line](../closed-loop.md#a-steady-verdict-on-a-processor) is the median and a margin, and one reading must also pass the median's recent peak.
- **Tests.** In `laggard`: `TestNodesThatHaveJustStartedMakeNoOthersSeemStarved`, `TestAStrainIsTrueByTheTimeThatPeersCountIt` and `TestAStarvedNodeIsNamedThoughTheOthersLoseAFifth`. The real run was not repeated.
