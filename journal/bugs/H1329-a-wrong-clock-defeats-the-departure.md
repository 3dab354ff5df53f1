# H1329: a box with a wrong clock pauses a car that has no time to spare

Fixed.

- **Found by** a tester of the clients and connectors, on real processes with mock equipment, at 1a9a2174. It breaks promise 7, though the agent's page says that the departure goes by the box's local time.
- **Symptom.** The box's clock was 6 hours slow, under qemu-user and libfaketime. A car that needed 20 kWh in 2 h at 7.4 kW was armed, with no note, and paused in a dip. With a right clock it was not offered.
- **Cause.** `Limits.untilDeparture` takes the wall clock. Nothing compares that with the cluster's time, which each reply gives.
- **Fix.** The departure goes by the box's clock or the cluster's, whichever brings it sooner. So a server can make a car offer less, but cannot put its departure off.
- **Test.** `agent.TestADepartureGoesByWhicheverClockBringsItSooner`, which fails without it.
- **Cost.** A wrong clock on either side can keep a car off offer for some hours. A box that has heard no time since it booted has only its own clock, and the time at which it stopped.
- **Attacked.** Its script and control pass on the fixed programs: with either clock the car is not offered, and draws 7,360 W in the dip.
