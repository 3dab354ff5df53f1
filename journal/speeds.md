# Speeds, and the tests of a limited store

**Today** the probe records when power starts and when it is full. A battery that starts within 1 s and is full within 2.5 s is *slow*, and has shares only of products that allow 3 s or more.
`prequalify` adds the sensors' own lag, and plays the Nordic test of energy management. [The agent's page](../docs/agent.md#the-probe) and [the guide](../docs/guides/sell.md#prequalifying) have the rules.

## The problem

The probe asked every home for full power within a second, since some product might need that. FCR-D, the product that homes are most often sold for, allows 7.5 s.
These are 3,000 of the simulator's measured homes (`home.TestOnlyWhatPassesTheProbeOffers -v`). Their speeds are assumed, and no real inverter has been tried.

| | modelled | passed before | pass now | of those, slow |
|---|---|---|---|---|
| batteries | 1,194 | 215 (18%) | 633 (53%) | 418 |
| heaters | 1,044 | 844 | 844 | 0 |
| cars | 762 | 32 | 32 | 0 |

The other 47% start too late, or have a sensor that measures once a second. Only a weaker promise 1 would let them in.

## How slow

| limit | |
|---|---|
| 7.5 s, as the buyer allows | A fleet of like inverters then fails the test of stability. With 0.8 s of dead time and a sensor of 0.1 s, 5 s fails it and no other rule |
| **2.5 s** | Chosen. The slowest fleets that the probe admits pass every rule, with sensors of 0.1 to 0.5 s (`nordic.TestTheSlowestBatteriesThatAreAdmittedPassByTheirSensorsOwnLag`). With the default second of lag they fail, so the lag had to be measured too |
| A limit for each product | Every preset is due within 1.3 s, or after 7.5 s or more. Two classes cost the ledger one bit and one sum. The wire has the time itself, so a third class needs no new protocol |

A prompt battery's rise still counts twice. Counted once, most of the simulator's slow batteries could serve a step such as FFR: they are full in 0.75 s, and only a line finds them behind.
That is left for later. It needs a third class, and a second dip would have to be tried on them, since it may wait 0.3 s for a baseline.

**Our wrong guess** was that the start is the first reading that moves. Two kinds of equipment passed by that and should not.

- A power meter that measures once a second can show the first command by luck. So the start is taken from both of the probe's rises.
- An inverter that finishes one command before it looks at the next starts twice as late, if a baseline has just moved. So the probe ends with two commands in a row, and times the second.

The agent goes on judging both times in service.

## Safe beside an older cluster

| option | |
|---|---|
| A new option beside the usual offer | An older cluster skips it, and gives the home any product |
| The home refuses plans that are too fast | A plan does not say how fast its product is. And a home that refuses is taken for deaf, and holds room |
| The home offers nothing until a reply shows a new cluster | One more round trip at each boot, and wrong after a cluster is restored to an older release |
| **The request's offer is 0, and the true one is in the option** | Chosen. It is in the codec alone, needs no state, and costs a slow home 4 bytes. A prompt home's check-in is as it was, but for its sensor's lag in one of 64 |

## What can be sold

A slow battery that is turned away still states its stamina, in sums of its own. Without that, the commonest sale would have been refused: from `static`, where those homes offer nothing, to FCR-D, which lasts longer.
A region is therefore checked as two, its prompt homes and its slow batteries, and the second counts only for a product that takes it.

## What the simulator found

- **A slow battery was settled for 3.5% too little.** The device took a draw that matched none of its last eight setpoints for the home's own demand. On a line, 0.6 s of lag is twelve setpoints. It now waits for the measured lag (`TestASlowBatteryIsSettledForAllOfAQuickRecovery`).
- **A replica that restarted under FCR-D differed from the others.** The ledger's new term was not in its snapshot. The schedule `slow-batteries` kills a node for that reason.
- **Full batteries were not ready for FCR-D downwards, and a region could deliver 75%.** With three times as many homes, each had a third of the sale, and might discharge by only those watts. But each must first clear its top tenth and its cushion, whatever its part.
  Any small sale had that fault. A battery now adds the power that clears those in 20 minutes, within what is lent (`TestManagedBatteriesAreReadyForABlock`).

The checker held every home to full power in a second. It still does, but for a home that its lane marks as slow. That must give some power in 1 s and all in 2.5 s, and any plan of a faster product breaks promise 1. A planted bug shows that.

## The sensors' lag

The requirements accept a step test, the maker's figure, an earlier test, or 1 s. A probe has no step to apply, and sees only how often the value changes. We state twice that time: once to measure, and once to stand.
The median of five is not added, since the test's signal passes through it. A filter inside the sensor cannot be seen, so `--sensor-lag` takes a maker's figure, and the report says which was used.
The fleet's lag is the mean by share. The slowest home's would let one old agent cost the whole region its figure.

## Energy management

The signal is the operators' table: 49.5 Hz for 10 minutes, 49.91 Hz for 2.5, 49.5 Hz for 15, and 49.91 Hz for 15. We read it in two copies, of the requirements and of their test programme, which agree. Neither has the figures.
The second dip must outlast the start of fading by 5 minutes. From our store of 25 minutes that start is 10.5 minutes in, so we first let the dip last 16. A simulated fleet began at 11.1, and downwards later still, which failed it.
A battery rounds its restoring up to half a percent of its rating, which is much for a small share. The dip now lasts 19 minutes, and the test 47.

| option | |
|---|---|
| Play it to the fleet as it is | By reasoning, nothing would fade. A home with energy to spare never comes near its limit. One without has its share cut after the first dip, to what it can give for 25 minutes |
| Empty the batteries first | Hours of the owners' energy, and the planner would take their shares as they emptied |
| **A signed flag has both rules go by a store of the least size** | Chosen. The requirements let a provider name the range that it uses, and begin near the threshold. The same `restorer` and `fader` run, on real power |

So the test shows the controllers, and not what the planner does with a fleet that is truly spent. The make-believe store is kept in minutes, and a battery with no share drains it by the line, so a share can pass to another home in mid-test.
A real dip ends the test and forgets its fading at once. Firmware that does not know the flag fails to read the warrant, and is counted as absent.

Restoring is part of the baseline, so no report has it. The fleet's measured draw would show it, but owners' schedules move that by far more. Homes therefore state it in their telemetry, and the command reads the sum every 2 s, dated by the mean age of the check-ins.

`nordic.TestEachRuleForALimitedStoreFailsAFleetThatBreaksIt` has nine stores that each break a rule, and three that keep them. The scorer shares no code with package `battery`.

These are five nodes and measured batteries in virtual time, one run each. Two in three of those that pass the probe are slow.

| programme | fleet | found | verdict |
|---|---|---|---|
| `energy`, upwards | 120, managed | at least 99.0% for 21 min; restores by 20.3%; fades from 11.2 min, within 3.1% of the ramp | passes |
| `energy`, downwards | the same | 99.2%; 21.8%; from 11.3 min, within 3.0% | passes |
| `energy` | 120, left to their inverters | never restores, and still gives 101% at the end | fails restoring and fading |
| `dynamic` | 200, managed | 6.0 s of energy by 7.5 s; 1.5 s after the nadir; 0.94 from −1 | passes |

The simulator's slow batteries only wait, and then step. Batteries that ramp have been tried in the agent's tests and the scorer's, and not in a whole cluster.

## Room for FCR-N

A programme is a list of tests of some `Kind`, and `Score` picks the scorer by those. The sines' fit and the scorers of restoring and fading take any signal. FCR-N needs its own line, band and 34%, and a two-sided response in the log.
Its test of energy lasts 174 minutes, so `warrant.MaxLength` must grow for it, or the make-believe store begin nearer to its limit.
