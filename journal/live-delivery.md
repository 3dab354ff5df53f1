# What is delivered, while the event runs

**Today** a home says what it delivers in any check-in that it makes anyway. Each shard keeps a sample of those, which is scaled up to its floor. It is only shown: no plan and no payment depends on it.

## The problem
Homes check in every 20 s, and not because a dip has begun. So in a short dip most have not said that they respond, and the console showed no power at all.

## Options
- **Have every home check in at the crossing.** That is a second storm, just before the one that counts. Not tried.
- **Show the floor at the meter's frequency.** It costs nothing, but would show full delivery by a fleet that did nothing.
- **Sum each home's last word.** It takes a whole check-in period to rise.
- **Sample.** Chosen. Under a line only some steps have been reached, and chance decides how many of those are sampled. So the sample carries its own curve, and is scaled at the level that frequency has reached.

A shard samples only while some home says that it is activated, so calm costs one comparison for each check-in. What is owed comes from the scorer's own function, run over the meter's trace, so a timed product is owed after frequency is back.

The first version had an option of its own for the watts. Telemetry carries the same number, so that option was dropped.

## How close it is
Against the simulator's true delivery, with 2,000 homes in virtual time, as a part of the contract. Each is one run, read twice.

| | sampled | age | error |
|---|---|---|---|
| static | 62 and 58 homes | 3.9 and 3.8 s | −1.0% and −1.0% |
| droop, at 49.6 Hz | 55 and 50 homes | 3.0 and 2.7 s | +1.7% and +2.5% |

Droop's error was a bug, which we had taken for chance. The level came to 19.99997 and was cut to 19, so the sampled steps of level 20 counted in what was delivered, but not in what was due.
Over 18 orders of goroutines, read twice, the error was −2.4 to +5.9%. With the level rounded it is −0.5 to +1.7%. We tried only this depth.

With FCR-D in one region and static in the others, the console first said 64% of what was owed, for a healthy fleet. The event had begun at 49.9 Hz, and the static regions' samples began before their own trigger.
A sample now counts only if it began after its region last started to owe.

## What it leaves out
Homes that send no telemetry. A response that no plan covers, such as a fallback's, counts only once its home has checked in. A shard that is cut off from its homes is taken to be like the others. A liar can spoil its own part of one sample in every ten seconds. That can move the estimate, by up to that home's rating times the scale.
