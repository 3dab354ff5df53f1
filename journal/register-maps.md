# Register maps

**The problem.** The only battery driver needed the SunSpec 700 series, and refused an inverter with the older model 124 or with registers of its own.

**Options,** weighed by argument.

1. *A driver in Go for each maker.* An installer with a new inverter would wait for a release.
2. *A general language of reads and writes.* Nothing could check that a command always has a timer.
3. **Chosen: a fixed set of quantities, and lists of writes.** A map is refused unless its first write is the timer. The probe's fingerprint covers the map's values.

**What changed from the first draft.** It read each register and each scale factor in a request of its own. So a factor could change between the two, the very fault that had made 400 W read as 4,000, and a reading of `sunspec-124` took five or six requests.
Now each model is read once: a reading takes two requests, and a command one read and three writes. The draft also wrote over another controller's command, and could not reclaim a dead agent's. Both drivers now share those rules, in `driver/setpoint`.

**What was run.** Each of the four maps passes the probe against pymodbus, in 0.56 to 0.57 s from a crossing to full power. The registers behind it were laid out from the same sources as the maps, so that shows only that the two agree.
