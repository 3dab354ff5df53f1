# C1200: a silent home's share is neither given nor replaced while a line is at rest

Open.

- **Found by** a tester of the fix for [C1021](C1021-a-touch-of-49.9-hz-uses-up-fcr-d.md), on real processes. That fix brought it in.
- **Symptom.** Under `nordic-fcr-d-up`, frequency touched 49.89 Hz for 2 s, and then rested at 49.93 Hz. One of four batteries was cut off, with 4,920 W. Five leases later a dip got 3,680 W of 8,000, and a pay factor of 0. The other three offered 15 kW, and the shortfall was reported.
  With no touch they took the share within two leases, and the dip got 8,280 W. Before the fix it got 8,400 W, since the silent home's response ran on.
- **Cause.** The home's response ends at rest, so it falls back when its lease ends. The ledger does not know of rests. `Ledger.ended` holds the room until calm over 49.95 Hz, as in [C413](C413-no-hand-over-at-49.94-hz.md), or for the sustain time and 75 s.
- **No fix was tried.** Connected homes would have to say for how long frequency has been above the product's trigger. The ledger would have to know which homes end a response at rest, since released agents do not. Both need new fields in a request.
- **Test.** `virtual.TestSilentHomesAreReplacedWhileALineIsAtRest`, marked. It passes with no touch.
