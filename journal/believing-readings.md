# Believing readings

The agent used to act on each reading and each message as it came. A tester who wrote mock equipment from other projects' bug reports broke that in ten ways, at 631aee1e.

| id | the equipment | what happened |
|---|---|---|
| P701 | A failed thermometer read 85.0 °C, the DS18B20's power-on value | A tank at 40 °C, under its owner's 45, was armed and shed |
| P712 | One reading of 0% came between readings of 60% | The battery's response ended for good |
| P702 | A charger sent its clock-aligned sample, which is a mean, in a pause | It was taken for the owner's override |
| P709 | A charger sent one frame of an unknown type | The agent hung up, and the car charged for 12 s of the dip |
| P706 | The probe left the revert timer at 3 s | The owner's own next command ended after 3 s |
| P703, P705 | Two units had one connection; two chargers had one port | The probe failed; the agent would not start |
| P707, P708, P713 | A status was never repeated; a handshake was faulty; a USB driver loaded late | A false fault; a false reason; a sensor that was shut out |

Reports of real inverters showed more of the first kind: a charge that leaps to either end of its scale, a power that drops to zero for one reading, and spikes around 65,535 W or of megawatts
(`Pho3niX90/solis_modbus` 138, `wills106/homeassistant-solax-modbus` 1229, `0xAHA/Growatt_ModbusTCP` 446). None of what follows has met real equipment.

## The rule

It is in [`belief`](../internal/agent/belief), above the drivers, and serves the probe too.

1. **What no such equipment could give is a failed read.** That is a power over both 25 kW and three times the rating, a capacity of zero, a register at the end of its range, or a SunSpec model without its own header.
   A response already survives about 2 s of failed reads, and is paid for them if it went on.
2. **A change that could end a response is read again at once,** and stands unless the second reading takes it back. So it is with a command that vanishes, a limit or a floor that tightens, a leap in charge or temperature,
   a leap in the draw that no command explains, and a leap at the site's meter. A driver's cached limits are read again when they tighten.
3. **A charge or a temperature is held to what it can have become.** After a leap, either the old figure or the new one is wrong. The owner's limits go by the worse of the two, and the page says so.
   The doubt ends when a reading is within reach of the old figure, or the new one has lasted a minute and has moved, as a failed sensor's does not.
4. **A sensor's blank is no reading.** For a battery that is a leap to 0% or 100%. For a tank it is anything but liquid water, and 85.0 unless the tank crept up to it.
   The last figure then stands for 10 s, less what it can have lost. After that a tank is not offered, and a battery's blank counts as a leap.

A charge may move by 3 points between readings, and at twice the rating or the capacity in an hour, whichever is more. A tank may move by 2 °C, and gain 0.1 °C or lose 0.5 °C a second. These are guesses, and wide ones.

| option | result |
|---|---|
| Outvote two readings in a row, as the median of frequency does | Built first. A battery that was truly under its reserve was then held for over a second on a slow link, and offered for 2 s more. Three tests of the owner's limits failed. Reading again at once passes them unchanged |
| Follow a leap slowly, at the fastest true rate | Not built. A thermometer stuck at 70 °C would warm a cold tank in under two minutes |
| Believe any value that has stood for a while | Not built. A failed sensor is the steadiest of all |
| Resume a response that a reading has ended | Not built. Each crossing has at most one response, and the cluster has given its share away by then |
| A list of sentinels in each driver | It would have mended the ten scripts, and not a wild value that is in range |

**What is left.** A read that is under way as a dip begins is not repeated, since the command cannot wait. A thermometer that sticks at a value that is no blank is believed once the tank could have got there, which takes 5 minutes for 30 °C.

## A reading that is repeated

An inverter may measure only once a second, so a second read at once often repeats the wild value. That ended the response. We first called it unknowable, since nothing tells it from a gauge that has been recalibrated.
That was a wrong conclusion: the agent need not know at once. It now stops the power at once, as the owner's limit asks, and the response only *pauses*. It goes on if the reading comes back within 10 s.
It is still one response on one curve, as when a load on the staircase comes back and is shed again. The home states `holding` throughout, so no other is given its room, and the pause is not paid.

| option | result |
|---|---|
| Go on for 10 s by the last sound reading, as for a blank | Not built. A battery that is truly under its reserve would be held, which failed the owner's limits above |
| Read again for as long as those limits allow | Not built. That is under a second, and so may be within one measurement |
| **Pause** | Of 15 cases (five wild values, for 2, 3 and 8 readings) 12 ended the response before, and none does now. The cost is that a battery which is truly at a new limit is replaced 10 s later |

**What cannot be known.** A wild value that lasts 10 s gives the same readings as a true one. While the response waits, its share is neither given nor replaceable, so it must end at some time, and any time has a longer glitch.
The home's page says that a charge or a temperature is in doubt (`agent.TestALeapThatLastsStopsAResponseAtOnceAndThenEndsIt`), and gives any other limit as the inverter's. A third pause also ends it, for a relay's sake (`device.TestAThirdPauseEndsAResponse`). Pauses first shared the limit on sheddings, and so rose to ten with it, unnoticed.
A command that twice reads as gone is the same as an owner's taking the equipment back. To command it again would overrule the owner, so that ends the response too.

## Messages

A value with the context `Sample.Clock`, `Transaction.*` or `Interruption.*` is not the present power. A charger that labels every sample so offers nothing, and the page names the cause.
A sample that is over 3 s old was queued, and the driver waits 0.25 s for another before it blames the charger's clock.

No message ends a WebSocket, a charger's or a relay's. What is no frame is ignored, and one that is too long is cut. A garbled call is refused and not ignored, since a charger makes no other call until it has an answer.
A Modbus exception is a whole answer, so it no longer ends the connection, unless nothing has been served for 10 s.

## Settings that a command writes over

Each inverter driver reads them before its first command, and [writes them back](../internal/agent/driver/setpoint/settings.go) once the registers show that the command has ended.
To write them with the release would be quicker. But if the release were ignored, a timer of zero would make our command permanent.
They are also in a file, written only when they change, so the next agent makes up for one that died. If another has set a longer timer meanwhile, the registers are theirs.

The SunSpec drivers get the values from the look that they made anyway. The AlphaESS map needs one more request before a response's first command, and the FoxESS map two.
An earlier release did not keep what it wrote over, so that cannot be put back.

The charger's list of measurands was such a setting too. The driver now adds to it, and puts it back when the agent stops.

## One line for several devices

All units at one Modbus address, or on one serial port, share a connection and take turns. So one unit's silence must not cost the others: it does not hang up on them, and after 12 s it is asked only every 30 s.
Chargers on one port are told apart by their identities. What cannot be shared is refused with the file: one inverter, relay or charger under two names, and one serial line at two speeds.
A charger with two connectors could be served too, but both would need one session and two profiles, and that is not built.

## A script that no longer reached its verdict

The script of [H412](bugs/H412-a-limit-in-watts-had-no-phases.md) waits for a car that draws 3,680 W, on a charger rated 7,400 W, to be armed for a share of 3,680 W. It never is, and that is right.
A load can only shed all that it draws, so the ceiling counts its rating, which is twice that share. `prearm status` says so, as `region_exhausted`.
