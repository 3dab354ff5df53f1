# A statement said that its event was imported if the meter had restarted in it

- **Status.** Mended.
- **Found by** a tester of the clients and connectors.
- **Symptom.** Six of twelve statements said `clock: recording`, though only the live meter had posted.
- **Cause.** An event counted as measured only if one run held both of its ends.
- **Fix.** It counts as measured if live runs posted all of its samples.
- **Test.** `settlement.TestAnEventIsMeasuredThoughTheMeterRestartedInIt`, which fails without it. It also holds that an import into the gap makes it `recording`.
- **Run again.** On real processes, with the meter and the nodes killed and paused, all six statements say `measured`, and no report is unplaced or missing.
- **Cost.** Reports are placed in such an event as in any other measured one.
- **Attacked,** by reading, and with two meters on real nodes. An event that two clocks had dated also said `measured`: see [B123](B123-one-dip-by-two-clocks.md).
