# C250: droop plans seemed to pass the limit after a blackout

- **Status.** Fixed. The checker was wrong, and the fleet was within its limit.
- **Symptom.** `TestSeatsMoveThroughFaults/shrink-14` and `grow-14` broke promise 5 under about one order in six, by 0.01 to 3%. The product turns from static to droop in a dip. A second dip comes
  while the static loads are still off, and then all nodes are down for longer than a lease.
- **Cause.** Whenever a home's load was off, the checker took its latest activation's curve to be responding, and forgot the earlier one if that had no more watts. In the run that was traced, a charger was off
  for its static response. It met the second dip with a step at 49.58 Hz, which was never crossed. That plan expired, and the shard rightly gave its room away, but the checker counted its 7,360 W for 20 s more.
  It did the same for batteries whose lines had asked for less than they were still giving, and for nothing since the release.
- **Wrong guesses.** We looked for a loan, a takeover or a moving seat. The shards' own sums showed no loan, nothing withheld, and a ceiling that held throughout.
- **Fix.** A curve is responding only once it has been crossed. An earlier response stays in force until the new one explains the setpoint. A line that follows frequency is over at the release.
  That is stricter too: the old rule left those static responses out of the static product's sum, and missed an overshoot that their shape causes.
- **Tests.** Three doctored histories in `check/false_alarms_test.go`: the old checker fails one for nothing, and passes one that breaks the promise. Both schedules are kept, and pass under orders 1 to 20.
