# K92: solar panels on a battery's inverter move its baseline

Unknowable, and said. The record says `solar_baseline` if the inverter shows a solar port in model 714, or its map says that its power includes the panels' (`sunspec.TestAnInverterWithSolarPanelsSaysThatTheyShareItsMeter`). [Some of it is still open](#still-open).
An inverter that has panels and shows neither gets no caveat. Two fixes were tried, and each was wrong elsewhere.

- **Found by** reading. No real inverter has been tried.
- **Cause.** With no map, the driver reads model 701's `W` and commands model 704's `WSet`. Both are taken to be of the whole inverter, panels included.
  So a change of sunshine in a response is like any [change of demand](../../docs/baseline.md#what-no-reading-can-show): the record goes by the baseline.

The real driver ran against made-up registers, which hold the inverter's whole output at `WSet`. The panels gave 3,000 W, and the share was 1,000 W. A cloud took 1,000 W of sunshine.
A full battery lets the sunshine out. One with room charges from it, and holds the output at the house's 500 W. A cell is the watts that the grid gained, and then those that were paid.

| | full | full, cloud | with room | with room, cloud |
|---|---|---|---|---|
| as it is | 1,000, 1,000 | **2,000, 1,000** | 1,000, 1,000 | 1,000, 1,000 |
| take model 714's solar power off the reading | **−2,000, −2,000** | **−1,000, −1,000** | **3,500, 3,500** | **3,500, 4,500** |
| and add it to the command | 1,000, 1,000 | 1,000, 1,000 | 1,000, 1,000 | **0, 1,000** |

Both pass the marked test, so that test is not enough. The first turns a response the wrong way. The second pays for power that the grid never got, where the driver now gives at least its share.
Which figure stays steady depends on the inverter's own controller, which these models do not show. A fix would have to learn that, and be tried on real inverters.

## Still open

Sunshine on a shared inverter moves the paid energy. Such inverters could be refused. No test is marked for it yet.
