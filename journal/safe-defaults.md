# Equipment as it really is, and safe defaults

**The problem.** Of 30 faults and files that users of similar software have published, 19 failed here. They were played against mocks, not real equipment. The choices were made by argument.

| what was wrong | chosen | what lost |
|---|---|---|
| a charger's `Inlet`, the whole house, was paid as the car: 6,000 W for 2,000 | the best location that has the value, never `Inlet` | only `Outlet`: some chargers call their one meter `Body` |
| a scale factor that changed made 400 W read as 4,000 | read each value and its factor in one request | reading factors on a timer leaves a window |
| every RFID card could charge | keep to the first card shown, unless `cards` or `any_card` is set | refusing all by default would stop an upgraded home's car from charging |
| a battery's reserve was 0% | 20% | requiring the key would stop upgraded agents |
| a charger was asked for 86,400 samples a day, which some write to flash | at rest, one in 10 s while it charges and one in 5 min otherwise, with a ping each second | no polls: the offer would go stale |
| a meter had its low word first | a format for it, which the error suggests | trying both orders in service: a wild value could then pass as a dip |

**A wrong guess.** An inverter whose `ConnSt` is 0 was taken to be off the grid, as the published model says. That refused a mock which leaves its status points at zero, and which the first release accepted.
Zeros are now believed only from an inverter that has shown another status, in its probe or since the agent started.

**Other instances.** With the reported cases mended, 23 more of the same kinds were tried, and 10 failed: a server that is busy, or deaf for 5 s, after it is dialled; one that confirms a write under another address; zeros in place of an end marker;
and four loose ways to write a sample. All now pass. A garbled confirmation is not trusted: the registers are read back. A charger that is turned away, or whose sample cannot be read, is now blamed for just that.

**Recordings.** A time with no zone needs `--zone`, and `01/02/2027` needs `--dates`. Taking the order from a day above 12 was not built: it would read one month's file and refuse the next day's.
The hour that autumn repeats is placed by the step back in the file, and refused if the file does not show one.

## Small switches

These are off by default. Each choice was made by argument, and none changes the speed of anything.

| switch | what it gains | why on by default lost |
|---|---|---|
| the agent's `fixed_gateways` | a home behind a tunnel or a relay stays connected | no home would follow nodes that are added, moved or removed |
| `token create --save` | no token is copied by hand | making a token for a wall display would replace your own |
| `demo --stay` | a calm fleet to try commands on | the demo would show no dip |
| `sim run --keep` | the disks of a run that passed can be studied | they are large, and a run that fails keeps them anyway |
