# V1070: a swap under a short lease is late

Open, after an attempt. The fixer of [V800](V800-a-swap-in-calm-is-briefly-short.md) found it. Before that fix the same swap left the other region short, for longer.

- **Symptom.** Two regions of 60 kW swap `droop` and `nordic-fcr-d-up` in calm, with a lease of 12 s. One is up to 21% of its share beyond the promise, for about a second. That is reported. With a lease of 20 s both hold.
- **Cause.** Products pass through the ceiling's 5% and one load, and each step takes most of a second. So this swap needs about 7 s. Earlier plans are kept only until 7 s before the change's lease ends, which leaves 5 s.
- **What failed.** The last 6 s let a plan outlast the loss of a leader. With 5 s in their place, 6 runs of 10 still fell short. With 4 s, 2 of 10 did, and that margin is less than the shortest lease has.
- **Test.** `TestASwapUnderAShortLeaseKeepsBothReserves` is marked.
