# Offer only what was seen to work

**Today.** The agent offers what the equipment has been metered to give within a second, and nothing while it lacks evidence that it needs. Doubt costs an offer, and never a promise.

**The problem.** Five bugs had one shape: two worlds gave the agent the same readings, and it guessed the one in which the home could stay on offer. Each had had two or three fixes, which refined the guess.

| bug | the two worlds | the rule now | what it costs |
|---|---|---|---|
| [H57](bugs/H57-slowed-link-went-on-offering.md) | late equipment, or a slow power meter | the probe commands twice, so that no slow meter passes by luck. In service the reading is believed | a meter that stalls at a response's start takes a sound home off offer until it is probed |
| H57 | this car is like the last, or is not | each car is paused once, 10 to 110 s into its session | up to 3 s of charging, and two minutes of offer |
| [B112](bugs/B112-one-wild-measurement.md) | a slowed sensor, or a very steady grid | no offer unless one of the value's last 32 changes was quick | a coarse sensor's offer on such a grid. How often was not measured |
| [H19](bugs/H19-boost-timer-wiped.md) | no boost, or one that was not heard | no command without the relay's notifications | the offer, while the socket is down |
| [H56](bugs/H56-opt-out-after-a-restart.md), [H181](bugs/H181-late-clip-still-read-as-anothers.md) | our setpoint clipped, or another's with our timer | nothing else may write the setpoint, so one with our timer is ours | a second controller that keeps a timer of 9 s has its command ended |

## Options that lost

- *More refined guesses.* Clearing a meter of blame if it showed hand-backs quickly withdrew 71 of 400 sound homes. H56's and H181's tests demanded opposite acts for the same registers, so no rule could pass both.
- *Exercising every battery and heater on a timer.* [Built later, and measured](bugs/H57-slowed-link-went-on-offering.md#an-attempt-at-the-first-late-response-exercise-on-a-timer). Equipment that slows just after an exercise reads as sound until the next, so no period ends H57's last case. Its test slows a battery two leases before a dip. Passing it would take a step of full power from every home every few minutes.

## The tests that were rewritten, as a second reader found them

- A fast sensor on a steady grid had to answer in time. It must still, unless it changes no oftener than every 0.4 s *and* has told the cluster that it offers nothing. That is weaker only in availability, and B112's test has the same readings.
- A slow power meter had to stay on offer. Now the probe must refuse it at every phase, and a meter that passes must keep the whole rating on offer, where any offer used to do.
- "Another's command" at an inverter now has a timer of 10 s, not ours of 9 s. One test was turned round, in the owner's favour.
