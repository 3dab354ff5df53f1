# H1326: a relay's `initial_state` is checked only once

Fixed.

- **Found by** a tester of the clients and connectors, on real processes with mock equipment, at 1a9a2174. It breaks promise 7 and line 272.
- **Symptom.** The setting was changed to `restore_last` while the agent ran. The heater was shed 90 s later, and a power cut in that response left it off. An agent that restarted after the change refused the relay.
- **Cause.** `shelly.Relay.vet` runs again only after a failed call, and `listen` drops the `NotifyEvent` that tells of a new setting.
- **Fix.** A check of the relay's settings stands for 5 s.
- **Test.** `shelly.TestARelayIsRefusedOnceItsSettingWouldLeaveItOff`, which failed before. In the first case the heater now offers nothing, and is on after the cut.
- **Cost.** One more request every 5 s. A change, a dip and a power cut within those 5 s would still leave the heater off.
- **Attacked.** A tester read the fix and played its script again, and found nothing.
