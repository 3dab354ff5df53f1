# Judging a contract that changes

**Problem.** Promise 5 speaks of *the* contract. While one replaces another there are two, and plans cannot be recalled. The
checker knew only one, so nothing had judged a change on a running cluster.

| the limit during a change | |
|---|---|
| What the API publishes as `share_limit_w` | The system would mark its own work. |
| Each region's larger share | Passes the very bug to be feared: moving 9 MW south, both regions at their larger share are over both contracts. |
| **Wholly the old contract or wholly the new, for one lease; then only the new** | Chosen. It needs only the scenario, and catches the planted bug that grows at once. |

Meanwhile a region owes 97% of the lesser share, of the lesser product.

Changes are part of the scenario (`amendments`) and not of a test, so one file runs in virtual time and at full size.

**A block is not ready when it starts.** The change *begins* at the block's first moment. Beginning earlier would break the
contract before it, by being short of it or over it. An operator who must deliver from the first second books the block half a minute early.
