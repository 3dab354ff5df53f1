# Testing the clients and connectors, at format 5

Just after format 5 was opened, a tester ran real agents and meters against real nodes, with scripted equipment. That found H5100 to H5107, which are among [the bugs](bugs/README.md). Four are in the Modbus line, and no real equipment was used.

## What held

| what was played | what was seen |
|---|---|
| One shared battery sold `continental-fcr`, and FCR-D in both clusters, through six steps of frequency | It gave nothing at 8 mHz, and followed the line at 50, 150 and 500 mHz. The score's error was 0.1%. All four events had their record, and a pay factor of 1 |
| One priced file, booked in both clusters | Each took its own rows. The revenue of all three products was the price of the time that had been held |
| Widening to both continuous products, at once or in turn | Refused |
| Three or four batteries on one line that takes 20 or 30 ms a request | All gave power within 0.6 s |
| Up to 1.8 s of lost packets in a response, on a recent kernel | A battery, a relay and a charger all went on. The charger gave up at 2 s |
| A control station on IEC 104, in calm, while one to five nodes were paused, and two killed | Every valid power and capacity was true. With no quorum, points were invalid after about 5 s |

The feed's follower and the TypeScript example were only read, and showed nothing new.

## Leads

- The log of `continental-fcr` is labelled as FCR-N's: its file and its columns say `Fcrn`.
- Telemetry's figure 3 for a continuous product is what the line asks of the armed power. The guide's table calls that figure measured, outside dips.
- `telemetry export` skips any line that is dated before the last. So one line from a clock that was ahead should hide the true ones until that time.
- A meter posts a stuck sensor's value for five minutes, as if it were measured.
- A meter that cannot open its state at the start never tries again. Nor does it keep calm on disk, so a restart in an outage leaves a hole in FCR-N's log.
- If the owner turns a heater off just before the first command, and the second `Switch.Set` is lost, our timer should turn it on.
- A long-lived Go client gives the second of two silent nodes 10 s, unwatched.
- A sensor whose lines end only in a carriage return raises no error.
- Not played: wrong clocks, the JavaScript device, and restoring or fading under `continental-fcr`.
