# B350: three wrong answers that the promise check found on slow machines and links

Two are fixed, and the third in part. [The trials](../promise-check/starved-trials.md) has how each was traced.

| what was wrong | cause | fix | test |
|---|---|---|---|
| A page of `strays` could skip a report | Its key was device, log entry and number, which a liar's reports can share | The key ends with the report's fingerprint | `TestPagesOfStraysListReportsThatShareANumberAndAnEntry` |
| A battery was paid against its old baseline | The device took it to need 25 ms more than its least lag. With uneven readings it need not | It may have resumed at any time after its least lag | `TestABatteryThatIsReadUnevenlyHasItsNewBaseline` |
| `cluster` showed a node with a full link as unreachable | It waited 0.8 s for each node, though the mesh still heard it | It waits until the mesh gives up on the node, or for 2 s | the promise check's `links` |

For the key, a report's place among its entry's was the other option. A long period is read a stretch at a time, so two reports could each come first in their own stretch.

For `cluster` we first waited a second, plus the mesh's allowance for a full link. Three seeds of `links` went from 29, 47 and 52 breaches to 25, 7 and 12. The allowance is still nothing as a storm begins.

When it waited for up to 5 s, the same seeds had 40, 0 and 2, and **that much is open**. In the first, the mesh itself gave up after 1.2 s of silence. The node still took its link to carry 60,000 packets a second, a minute after it had slowed to 1,000, so it asked for no allowance.
The other slowed node had measured 786. What is left to mend is how soon a node learns that its link has slowed.

A second reader saw that 5 s outlasts the 3 s that a client waits. One node that was heard but never answered would have failed `prearm status` at all the others. So the limit is 2 s, though some answers over the full link took 2.5.

The costs: a response just after a hand-back may wait for one more reading, within the same limit as before. And `cluster` can take 2 s to answer.
