# H429: a pause of the meter after a dip cuts every timed record

Open. No time yet.

- **Found by** a tester of homes and their connectors.
- **Symptom.** Under `nordic-ffr` the meter saw a whole dip, and 5 s later was down for 35 s. A report had 137,457 J, and its record 50,755 J. Under `gb-static-ffr` the window is half an hour.
- **Cause,** as read. `Watches.stays` ends the event where the run of samples ends. `Trace.spell` sees calm there, and knows nothing of timed responses, so `Longest` stops at the hole.
- **Test.** `settlement.TestATimedResponseIsSettledWholeThoughTheMeterPausedAfterTheDip` is expected to fail.
