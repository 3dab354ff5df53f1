# H429: a pause of the meter after a dip cuts every timed record

Fixed.

- **Found by** a tester of homes and their connectors.
- **Symptom.** Under `nordic-ffr` the meter saw a whole dip, and 5 s later was down for 35 s. A report had 137,457 J, and its record 50,755 J. Under `gb-static-ffr` the window is half an hour.
- **Cause.** `Watches.stays` ends the event where the run of samples ends. `Trace.spell` saw calm there, and knew nothing of timed responses, so `Longest` stopped at the hole.
- **Fix.** That of [B416](B416-a-near-miss-of-ffr-is-settled-short.md): the spell lasts until the timed responses that began in it are over, whether or not the meter ran.
- **Tests.** `settlement.TestATimedResponseIsSettledWholeThoughTheMeterPausedAfterTheDip` and `TestATimedResponseIsSettledWholeThoughTheMeterMissedTheNadir`.
- **Cost.** A liar's bound is as long as if the meter had run. The event still has no pay factor until the gap is imported.
- **Attacked.** By reading only, which found nothing.
