# A battery that keeps its day job

**Today** the agent can command a battery all the time, at one sum: the owner's wish, cut to what the plans leave, plus restoring charge, plus the responses, within the owner's limits.
The sum is the public package `battery`, so the agent, the simulator and a maker's firmware run the same code. [The guide](../docs/guides/share-a-battery.md) is a test.

## The problem

A model playing a new aggregator wrote one charging setpoint to an enrolled inverter, as a spot optimiser would. The agent saw another controller, and the region went from 6 kW armed to nothing.
Left to their own mode, 300 simulated homes rated at 1,500 kW offered 273 kW at 13:00 and 5 kW at 05:00, partly since self-consumption had emptied them. An inverter has one setpoint, so one program must do both jobs.

## The sum

| choice | what lost, and why |
|---|---|
| **The offer counts on the wish giving way.** It is the battery's room, whatever it is doing | Offering only what the wish leaves: a battery that is discharging at its rating would offer nothing, get no share, and so never be cut. While the baseline stands still it cannot give way, so then only what it leaves is offered. No request had to change |
| **The device is told its baseline** (`Equipment.Commanded`) | Hiding the command under the driver, so that the device would infer the baseline as before. It freezes what it inferred, but restoring must fall away in a long response, by up to a fifth of the share. All of that would have been reported as delivered |
| **The baseline stands still** outside 100 mHz of nominal, and until a response is seen to be over. So does the choice of whether to command at all | Following the wish throughout. In the test, a wish to charge turned a response of -3,500 W into a draw of 2,600 W. The same rule makes an agent that boots in a dip wait |
| **A plan that comes in a dip does not move the baseline** | The design's model cut the watts even then. The cut and the response cancel at the meter, and the home would be paid for nothing. Its offer falls instead |
| **FCR-D keeps 5 minutes more than its sustain time** | Keeping just 20 minutes, as the Nordic table says. Fading starts with 5 minutes left, so a response would fade after 15, and a floor that counted it would be false. It costs about a quarter more energy |
| **A cushion of 2% of the capacity** | None. A gauge moves in steps of 1%, so the owner's discharge ran one step into the sold energy: the test's battery ended at 29% and was still discharging, where it now stops above 30% |
| **No room is kept for a fallback** | A home whose aggregator had gone would hold charge back for ever, unpaid |
| **A battery that lends both ways offers five sixths of its power each way** | Taking the fifth that one side keeps from the other's offer. The first fleet to ask would get all 5 kW, and the second nothing |

The baseline stops standing still after 30 minutes with no response, since a house that runs as an island may hold 50.2 Hz all day. It also moves 10 s after the sensor is lost, or when nothing is lent.

### A wrong guess: the command is not the draw

The first version took the commanded baseline as true, within 3% of the rating. But most responses to FCR-D are tiny: at 49.86 Hz a share of 1 kW owes 100 W.
An inverter that draws 96% of its command, while charging at 4 kW, would report 256 W for the 96 W that it gave, and while discharging nothing. So the error at rest is measured, and taken off each reading. The test now reports 96 W both ways.

A battery that has stopped far short, as a cold or nearly full one does, has its reading as its baseline. Without that, one that took 1 kW of 4 kW did not move at all in a dip, and reported against 4 kW.

## Self-consumption

The wish is the batteries' measured power less the site's meter. Watts that a heater or a car has shed are added back, or the battery would take their response away.

The meter lags the battery, so a step of the battery looks like one of the house. With each reading taken as it came, and a meter one second late, the test's site was still 2.5 kW out after 6 s.
Readings now count only once the equipment has been steady for 2 s. The loop follows a kettle within 6 s, which is slower than an inverter's own. Changes under 50 W are ignored.

[An export limit](sites.md) counts on no load. Under that rule alone, a site that may export nothing could never discharge: the test's house took all of its 3 kW from the grid.
So the baseline may count on the load that the meter shows, and what is sold still may not. Two batteries divide both by their ratings. That wastes room when one is idle, but dividing by use would have each take what the other had just left.

A test that draws wishes, loads and dips at random, for a battery in both fleets, found the site up to 51 W over a limit: the battery's own meter was out by that much, and the rest of the site is worked out by subtracting it.
The measured offset is now taken out there too. That left 2 W of noise in 3 seeds of 300, so a commanded battery stays 20 W inside a metered limit. All 300 then passed.

An inverter whose meter also has solar panels is not commanded. Its setpoint is their sum, so a wish of 0 W would switch the panels off once the battery was full, and the charge could not be foreseen.

## Who may send a schedule

Over HTTP it is the owner's page, which listens on loopback unless it has a password. A broker is harder, since most in homes let anyone publish and read.

| option | |
|---|---|
| trust the broker | Anyone on the network could run the battery. It is kept as `trust_broker`, which needs a login, for optimisers that cannot sign |
| the secret in each message | Anyone who subscribes learns it |
| **an HMAC of the topic and the message** | One line of `openssl`, or of Python. The secret never reaches the broker |

A signed message can still be sent again, and a broker does so itself with a retained one at each connection. So each says when it was issued, and an older one than the last is refused, also after a restart.

The client is Eclipse's `paho.golang`, which speaks MQTT 5. That version lets the agent tell the broker the longest packet that it takes, which the older `paho.mqtt.golang` cannot. With the rest of this work it took the program from 13.0 to 13.7 MB.

## Clocks

Every time needs its offset, since a local one comes twice in autumn. A schedule goes by the box's clock. Going by the cluster's, or stopping when the two differ, would let a node with a wrong clock, or a stolen one, move every home's schedule. The owner is told of a difference instead.
A clock that is behind the schedule's own date has plainly gone back, so that schedule waits.

## Wear

The revert timer must be restarted, so a commanded battery cannot be written much less often than that runs. A baseline is renewed every 5 s, where a response is every 3 s: 549 commands in the test's 45 minutes, of which 6 had a new value.
Bounds are rounded to 0.5% of the rating, and one that widens by only that is not followed. Before that, a wish that was cut to a metered limit got a new setpoint for each watt of noise.

- A longer timer for a baseline would write less. But a dead agent would hold the battery for longer than the 10 s that is promised, and the timer's value is how the agent knows its own commands.
- Writing only the register that restarts the timer would halve the writes. No probe in service has verified that alone, so it was left.
- The file that marks a hold is not touched for a baseline, which would be a write to the SD card every 5 s. An agent that restarts at once waits for the timer instead.

So this is no use with an inverter that stores setpoints in flash, and nothing can show from outside which do. That is why the agent commands nothing until the owner sends a schedule or asks for self-consumption. **No real inverter has been tried.**

## What only playing the guide by hand found

The tests in virtual time and the guide's own test all passed with these.

- **A step from idle to charging cost the home its share.** The device has an old rule that a battery which reads 0 W under a baseline of charging has refused to charge, and offers nothing. A commanded baseline is ahead of the reading for a moment.
  The tests had looked only once the next check-in had given the share back. One now watches the offer through every step, and another through a step that waited for a dip to end, which a first mend had missed.
- **Self-consumption wished for 6,200 W in a house of 800 W.** The site's meter had shown a step before the battery's own reading did, and the tests' meter was only ever late. A command now starts the wait too.
- The guide's commands waited for a reference meter that only its hidden checks started.

## What is left

- Wishes that waited through a dip all take effect within a second or so of its end. Their sum across a fleet has not been measured.
- A step of the wish that is on its way at a crossing still lands in the dip. It is [no longer reported as delivered](bugs/H2000-a-lag-behind-the-wish-is-reported-as-delivered.md).
- An opt-out ends the lending, and not the owner's schedule. A revocation ends both.
