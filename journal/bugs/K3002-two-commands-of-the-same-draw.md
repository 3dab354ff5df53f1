# K3002, L3554: beside FCR-N, a few responses were credited wrongly

- **Status.** Mended

A developer's drawn dips showed it in 27 of 100,000, which the test allowed. A tester then saw three records of 3 million that were 8 to 15% short, at full size.

**Cause.** One meter reads the line and the response as one. If the line moves by just what the response does, the other way, two commands have the same draw, and no reading tells which is being obeyed.
That explained 24 of the 27. In the rest, the wish had stepped twice just before the dip, and the first step's landing was taken for a ramp, or for the second.

**Fix.** A command that could pass for an earlier one gives way until it cannot, by at most a hundredth of the rating: first its line, and with none its response. And a reading that is at a command from before a step does not end the wait for that step.

| drawn dips | credited wrongly |
|---|---|
| before | 27 of 100,000 |
| with commands kept apart | 3 of 100,000 |
| and an earlier step's landing known for what it is | 4 of 300,000 |
| and that found by the nearest command, and any difference taken where there is no room for more | 0 of 300,000 |

The test is `TestEveryDrawnResponseIsCreditedRightlyBesideALine`, which now allows none. The run at full size was not repeated.

**Cost.** Now and then up to 1% of the rating is held back for a few seconds, and is not credited. Commands are kept at most half a percent apart, so a noisier meter can still confuse two for as long as the battery lags.
