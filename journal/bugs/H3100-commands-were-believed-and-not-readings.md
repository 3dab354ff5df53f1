# H3100, H3102, H3104, H3116, H3118: a battery's commands were believed, and not its readings

- **Status.** Mended

A tester found these with inverters that follow imperfectly.

| id | how it showed | cause |
|---|---|---|
| H3100 | A battery took 1 kW of a wish that moved about 4 kW. A dip got 0.9 kJ, settled as 48.6 kJ | Readings were skipped for 3 s after each step |
| H3102 | One that was seen to stop at 500 W was armed for 3,060 W, once the wish was 0 W | Only FCR-N remembered a stop |
| H3104 | One that draws 96% gave 192 W of FCR-N, and logged 310 W | The line's offset was not moved with the baseline |
| H3116 | One reading of 0 W took FCR-N away for 15 minutes | One reading made a stop |
| H3118 | One that had come to obey 2 s late stayed armed beside FCR-N | Its clock was restarted until the line's step showed |

**Fix.** One type holds every reading to the recent commands, and alone sets the baseline, the offset and the offers. [The design](../following.md) has its rules, what lost, and what stays unknown.
A response's clock is no longer restarted for the line, nor for a wish if the battery has been seen to be late. Its start counts from where the draw was, so one that ramps through the line's step is not blamed.

The tests are in `battery/follower_test.go`, where batteries that lag, ramp, err, saturate and pause are drawn under schedules that change every second, and in `internal/agent/following_test.go`.

**What failed.** At first a stop bound the offers only once it had lasted a further second. But the wish is cut for a share as soon as the stop is seen, so it never did.

**Cost.** A battery that pauses for over a second, with a wish or a response that way, offers nothing that way for 15 minutes.
