# H1326: a relay's `initial_state` is checked only once

Open.

- **Found by** a tester of the clients and connectors, on real processes with mock equipment, at 1a9a2174. It breaks promise 7 and line 272.
- **Symptom.** The setting was changed to `restore_last` while the agent ran. The heater was shed 90 s later, and a power cut in that response left it off. An agent that restarted after the change refused the relay.
- **Cause.** `shelly.Relay.vet` runs again only after a failed call, and `listen` drops the `NotifyEvent` that tells of a new setting.
