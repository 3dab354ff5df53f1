# O1027: telemetry served a dead inverter's last power

Fixed, by 96765bad. The shard now drops the draw of an agent of 0.1.0 that may not have measured it: see [admission](../admission.md).

- **Found by** a tester of the clients and connectors, on real processes, at 1b2866d4.
- **Symptom.** A battery that gave 3 kW was switched off, and stopped answering. After 90 s, IEC 104 still gave 3 kW, as valid and 1 s old. If it went on answering, the figure was 0.
- **Cause.** `agent.observe` puts the old baseline in place of a failed reading, and `Device.telemetry` sent that as a measurement.
- **Fix and cost.** A device that cannot read its equipment, and is not responding, tells a draw of 0. So the total dips for a check-in if a link fails just then. Released agents still tell the old draw.
- **Test.** `device.TestTelemetryHasNoDrawThatWasNotMeasured`.
- **Run again.** After that commit, the same steps on real processes did not show it.
