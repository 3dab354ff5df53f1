# V1607: the checker takes a stand-down for a sale of nothing

Open. It is a false alarm of `prearm sim check`.

- **Found by** `TestSellingSchedules/9100003`, under orders 1 to 3. That schedule is not kept, since a mark for kept ones covers no broken promise.
- **Symptom.** "The statement from 60.416 s to 106.882 s is longer than its event." The south sold `nordic-ffr`, and was stood down.
- **Cause.** What is sold stays sold in a stand-down, so the event rightly lasts for the timed response that the region owes. The history records a stand-down as a share of 0, so the checker expects none. A fix needs a field in the history.
- **Test.** `virtual.TestAnEventLastsAsLongAsAStoodDownRegionOwes` is marked.

The promise check's reviewer found another false alarm, once, on real processes. If an owner opts out with the very reading that releases a timed response, `released` in `turns.go` says that it was released before its time. That has no test, and no fix yet.
