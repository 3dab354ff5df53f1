# Revert timers

**Today** every command to equipment sets the equipment's own timer to undo it after 10 s, and the agent renews that every 3 s. The probe tests the timer on site,
and refuses equipment whose timer does not work. No driver has met real equipment.

**Problem.** Promise 7 says that the equipment is always handed back, and an agent can die while holding it. SunSpec, Shelly and OCPP each have a timer
that undoes a command. The question was how long to set it.

| | a dead agent holds the equipment for | commands in a 15 min response |
|---|---|---|
| the sustain time, set once | up to 15 min, blind to the frequency and to the owner's limits | 1 |
| **10 s, renewed every 3 s** | **at most 10 s** | **about 300** |
| 2 s, renewed every second | at most 2 s, but one slow answer drops the response | 900 |

These are arithmetic. **Chosen:** 10 s. A dead agent gives up a response that the grid may still want, but a battery that discharges into a recovered
grid, through its owner's reserve, is worse. The limits keep 12 s in hand, so they hold even if the agent dies at the worst moment. Against the emulators, all three kinds of
equipment let go 8.4 to 9.2 s after a SIGKILL.

A renewal is sent only when the device's goroutine asks again. Had the driver renewed by itself, a hung agent would have held on for ever.

## What each protocol needed

- **SunSpec.** The timer and the setpoint are not adjacent, so they are two writes. The timer goes first. It is 9 s, as a mark of whose command the inverter holds ([H56](bugs/H56-opt-out-after-a-restart.md)).
- **Shelly.** `toggle_after` toggles, and does not restore. On a heater that its owner had turned off, our timer would turn it *on*, so the driver cancels
  it when `was_on` is false. A power cut wipes the timer, so a relay set to `restore_last` is refused.
- **OCPP.** A relative profile counts from the start of the transaction, not from the command, so ours is absolute and runs on the charger's wall clock. It is backdated
  a minute, so that a slow clock cannot delay the response, and a charger over 3 s out is not offered.

## The probe tests the timer

Whether a new command restarts a timer is unverified for all three, and no emulator of ours can tell us. So the probe holds for 3 s, renews after 2, falls silent, and
expects the equipment back 3 s later: not 1 s later, and not never.

It also judges the sensor by the gaps between *changes*. Counting answers would pass a meter that replies twenty times a second and measures once.
On a very quiet grid with a 10 mHz sensor this can refuse good equipment, and the remedy is to probe again.

Our wrong guess: that the probe could look at a charger as soon as it answered. The first run against a real OCPP client found it drawing 0 W, because a charger
starts its session only once its central system is up, and that is us. The probe now waits for the load.
