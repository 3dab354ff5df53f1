# B582: a plan's energy is booked as the fallback's

Open. A tester of [C408](C408-a-dead-plan-answered-a-second-crossing.md)'s fix let a static home answer a dip by its plan, in a fleet that allowed FCR-D, and then cut it off. Frequency rested at 49.93 Hz and dipped again, which its fallback answered.
Its record had the status `fallback` and plan version 0. All of its 322 kJ were in `fallback_energy_j`, though at most 26 kJ came after the second crossing. `energy_j` was right.

The fix caused it. An activation can now hold several responses, but its one report names one plan, the last. By the same cause, a fallback's energy is booked to a later plan.

Naming the first or the largest response would only move the error. The cure is a note in the report with the fallback's part of the energy, which the protocol, the store and both checkers must then learn. That was not attempted.
`TestAPlansEnergyIsNotReportedAsTheFallbacks` shows it.
