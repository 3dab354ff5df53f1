# B1025: a timed product's dip that the meter kept through a restart had no pay factor

Fixed, by a03567bc.

- **Found by** a tester of the clients and connectors, on real processes, at 1b2866d4.
- **Symptom.** Under `nordic-ffr` the meter could not post during a dip, and was restarted a minute after it. It had read the whole event, but that had no pay factor, and could not be closed without a reason. Under `static` it had one.
- **Cause.** `backlog.dips` kept 5 s of calm after a dip, and a timed event lasts 30 s or 30 minutes longer. [B532](B532-a-kept-dip-had-no-pay-factor.md) was the same for the calm before it.
- **Fix and cost.** `GET clock` gives the envelope's longest timed response, and the meter's disk keeps the calm for that long after a dip. That calm goes first if room is short. It costs about 1,800 samples a dip under `gb-static-ffr`, and writes to the disk for that half hour.
- **Test.** `refmeter.TestTheDiskKeepsTheCalmInWhichATimedResponseRuns`.
- **Run again.** After that commit, the same steps on real processes did not show it.
