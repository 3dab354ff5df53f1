# V1607: the checker takes a stand-down for a sale of nothing

Fixed. It was a false alarm of `prearm sim check`.

- **Found by** `TestSellingSchedules/9100003`, under orders 1 to 3. That schedule is kept.
- **Symptom.** "The statement from 60.416 s to 106.882 s is longer than its event." The south sold `nordic-ffr`, and was stood down.
- **Cause.** What is sold stays sold in a stand-down, so the event rightly lasts for the timed response that the region owes. The history recorded a stand-down only as a share of 0, so the checker expected none. It now has `stood_down`.
- **Test.** `virtual.TestAnEventLastsAsLongAsAStoodDownRegionOwes`.

The promise check's reviewer found another false alarm, once, on real processes. If an owner opts out with the very reading that releases a timed response, `released` in `turns.go` said that it was released before its time. That is fixed too.
