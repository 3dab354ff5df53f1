# H5102: a charger that answers RebootRequired loses its own measurands

- **Status.** Open.
- **Found by** a tester of the clients and connectors.
- **Symptom.** A charger sampled energy, power, `Voltage`, `Temperature` and `SoC`. After a probe, a run and a clean stop, its setting had only the agent's three measurands.
- **Steps.** Play a charger that stores each `ChangeConfiguration` of `MeterValuesSampledData`, and answers `RebootRequired`, as OCPP 1.6 allows. Probe it, run the agent, stop that, and read the setting. If it answers `Accepted`, the setting is put back.
- **Promise.** 7. The manual says that the agent *adds* its measurands, while it runs.
- **Cause.** `session.demand` takes any status but `Accepted` for a refusal. So `chooseMeasurands` goes on to the lists that lack the charger's own, and never sets `changed`. `putBack` then does nothing.
- **Proposed fix.** Take `RebootRequired` for accepted. Keep the charger's own list in the state folder too, as an inverter's settings are kept: by reading, an agent that is killed also never puts it back.
- **Test.** `ocpp.TestAChargerThatNeedsARebootKeepsItsMeasurands` is expected to fail.
