# V1070: a swap under a short lease is late

Fixed for a lease of 12 s. The fixer of [V800](V800-a-swap-in-calm-is-briefly-short.md) found it. Before that fix the same swap left the other region short, for longer.

- **Symptom.** Two regions of 60 kW swap `droop` and `nordic-fcr-d-up` in calm, with a lease of 12 s. One is up to 21% of its share beyond the promise, for about a second. That is reported. With a lease of 20 s both hold.
- **Cause.** Products pass through the ceiling's 5% and one load, and each step takes most of a second. So this swap needs about 7 s. Earlier plans are kept only until 7 s before the change's lease ends, which leaves 5 s.
- **What failed.** The last 6 s let a plan outlast the loss of a leader. With 5 s in their place, 6 runs of 10 still fell short. With 4 s, 2 of 10 did, and that margin is less than the shortest lease has.
- **Fix.** A trace showed that the steps kept time with two timers of 200 ms: the shards' commits, and the fleet group's look at them. While a region waits in a swap, both now run at 100 ms, as shards already did in a hand-over. All nine plays are then whole, where all three under order 1 had been short.
- **A second fix.** The test later failed again, under order 1. The last few homes of an earlier product checked in once a second, and the other region's order stood still between them.
  They now come so often that one is heard every 50 ms, but each at most four times a second. Over seeds 1 to 16, the worse region's least had been 81.6 to 96.8%, with a mean of 92.0%. It is now 89.1 to 99.0%, with a mean of 97.0%.
- **What is left.** Each step needs a home's acknowledgement, and promise 5 lets a step be only the ceiling's spare 6%. So a slow network or a shorter lease still leaves too little time.
- **Test.** `TestASwapUnderAShortLeaseKeepsBothReserves`.
