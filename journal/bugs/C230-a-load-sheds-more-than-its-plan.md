# A load that had come to draw more kept its small plan, and shed everything

- **Status.** Open. No fix has been tried: there was no time.
- **Found by** a tester, on five real nodes with the unchanged programs, at 5a52152, and real agents.
- **Symptom.** 35 kW were sold. Eleven cars took plans for 1,400 W, and then went up to 7 kW. Two leases later the plans were the same, `ceiling_w` was 101%, and `prearm status --check` passed. A dip got 277%, under static and under droop, and a pay factor of 0. With cars at 7 kW throughout it got 101%. In a region of 150 kW with room to spare, cars that went from 6.2 to 7 kW gave 114%. Heaters are affected by reading; only chargers were run.
- **Cause.** `planner.fit` renews the old plan when a raise does not fit, and `want` ignores a rise of under 15%. `Account.Ceiling` counts the plan's watts, and the drivers turn any command to shed into off. The checkers compare plans and setpoints with the ceiling, not true power.
- **Test.** `TestASwitchedLoadThatHasComeToDrawMoreIsCountedForAllOfIt` is expected to fail.
- **To try.** Give a switched load its offer or nothing. Have a device whose baseline is well over its plan say so at once, and not shed under that plan.
