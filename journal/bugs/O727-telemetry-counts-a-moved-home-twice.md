# O727: telemetry counts a moved home in both regions

Fixed.

- **Found by** a tester of homes and clients, on real processes.
- **Symptom.** A battery that was charging at 2 kW was moved three times. Both regions' power included it, marked valid, for 6, 14 and 5 s.
- **Cause.** A shard keeps a home's reading when it releases the home. Only `Shard.lookAtHomes` drops it, every 20 s.
- **Fix.** `Shard.stopServing` drops the reading, so a revoked home's goes at once too. It costs nothing.
- **Test.** `apiserver.TestAHomeThatHasMovedIsNotInItsOldRegionsTelemetry` fails without the fix.
