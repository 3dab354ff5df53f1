# H423, H424 and H428: the meter lost track of what a dip is

Fixed. A tester of homes and the meter found all three with real meters.

| id | how it showed | cause |
|---|---|---|
| H423 | At 60 Hz a refused dip vanished, with no file and no alarm | The recording was filtered through a fresh backlog, whose band was zero |
| H424 | After one reading of 57 Hz, a cut-off meter dropped a true dip within three hours | Zero meant both "50 Hz" and "not known", so every raw reading could set the band, for good |
| H428 | A restart in an outage made two events of one under FCR-D | The band was only in memory |

## The fix

The meter now knows whether it has been *told* its band, and keeps that in `band.json`. Until then it takes the grid from each filtered sample, so a wrong guess lasts no longer than the fault, and it keeps all that the widest preset needs. It also asks every second, not every 30.
A refused recording is filtered by the meter's own levels.

A field in the existing state would have changed its layout, and that state is written only in a dip.

The tests are `TestARefusedDipIsRecordedWholeInAnyBand`, `TestWildReadingsCrowdOutNoDip` and `TestAMeterThatStartsInAnOutageKeepsAllThatItsFleetNeeds`.

## The cost

One small file. A meter that has never reached its cluster writes to disk whenever frequency is under 49.965 Hz. One that is cut off while the envelope is widened cannot know, and keeps the old band.

## Attacked

The last release's meter saw an event while its cluster was away, and was killed and upgraded before that came back. Under the static product and FCR-D in both directions, there was one whole event.
