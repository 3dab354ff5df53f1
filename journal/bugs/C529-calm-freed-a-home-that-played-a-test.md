# C529 = C533: homes that played no test voted its signal away

Fixed. A tester of the homes' clients cut one home off in a prequalification test, and stopped the test. That home played on. Once its lease had ended its share went to others, and a real dip got 176% of the contract.
In C533, homes that came on line just after a test began outvoted the one that played it, which was named a suspect.

A shard under test shut out other shards' calm, but believed all of its own homes, whatever they were reading. It is [H438](H438-old-agents-voted-a-shallow-dip-away.md)'s mistake again: calm is evidence only of what the voter watches.

`sharedCalm` now counts a vote in a test only if its device holds that test. A real dip would have ended its play, so it speaks for both frequencies. Any other's calm counts only from 10 s after the test's end.
The shard also remembers the end of a test that another has replaced, since a silent home may still be playing that.

The test is `TestOnlyHomesThatPlayATestCanSayThatItsSignalIsCalm`.
It cost availability: after a test is stopped, a silent home in that region keeps its share until a minute after the test would have ended, or for its sustain time. Noting which homes still hold the test would end that, and was not built.
