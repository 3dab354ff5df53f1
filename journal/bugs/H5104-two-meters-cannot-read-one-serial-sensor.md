# H5104: two reference meters on one serial sensor take each other's lines

- **Status.** Open.
- **Found by** a tester of the clients and connectors.
- **Symptom.** Dips and rises of 4.0 s made events of up to 4.6 s, so the fleet is scored against a wrong trace. Each meter logged "has hung up" two or three times a second. No event was missed, in three plays.
- **Steps.** Start two clusters as in [the guide](../../docs/guides/both-sides.md), and give both meters the same `lines: {path: ..., baud: 115200}`. Write twenty lines a second to it, with steps of 4 s to 49.6 and 50.4 Hz. With a port each, events last 4.0 or 4.1 s, and nothing is logged.
- **Promise.** 10. The guide says that the two "can read one sensor", and the manual's sensor for a meter is a serial one.
- **Cause.** A port gives each byte to one reader, and `lines.open` takes no lock. The reader that loses gets nothing, which `Sensor.Frequency` takes for a hang-up. It waits 0.1 s, opens the port again, and drops a line.
  A line that comes in two pieces can also be torn. By reading, `rtu://` is no better, and nor is an agent beside a meter.
- **Proposed fix.** Lock the port or pipe, and refuse a second reader with the reason. Have the guide say that only a sensor over Modbus TCP can be shared.
- **Test.** `lines.TestASecondReaderOfASerialPortIsServedOrRefused` is expected to fail.
