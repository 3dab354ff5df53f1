# S523 and S522: telemetry froze with its disk, and stayed with a cut-off node

Fixed. A tester of the clients and connectors found both on real processes.

**S523.** With the log's disk hung, the control room was served 30 kW as valid, 40 s after every node had died. One loop read, served and wrote. Writing now has its own goroutine, behind a queue of ten minutes.
Messages are written there too, since they may go to the same disk. Ageing the points would have been true, but a hung log would then have blinded the control room.

**S522.** A node that was cut off from its peers answered 200, with every region marked as not heard, and a client moves on only after a failure. It now asks the others, at most every 5 s, and turns to one that hears more.
Simply moving on would have visited dead nodes whenever a region's homes were truly silent.

The tests are `TestAHungDiskHoldsUpNoPoints` and `TestTelemetryTurnsFromANodeThatIsCutOff`. The cost: while a region is not heard, each node gets a request every 5 s, and that reading may be a second late.
