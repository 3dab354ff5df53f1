# H3115, H3114, H3110: a shared battery can go against its owner's wish

- **Status.** Open
- **Found by** a tester of homes, with real agents of 0.3.0 and mock inverters. Each showed twice.
- **Symptom.**
  - H3115: under `alpha-ess-smile`, with 5 kW of sun, a 3 kW battery and a wish of 0 W, the agent commands 2 kW of charging, even after an opt-out.
  - H3114: enrol a battery for 2 kW downwards. A wish of 3,500 W is cut to 1,225 W, though its plans need 714 W.
  - H3110: under `foxess-kh`, accept a schedule at night. After sunrise, with a full battery and a wish of 0 W, the mock's panels give nothing of 3 kW.
- **Cause.** `agent/room.go` takes `SharesOutput` off the rating, and a negative room forces charging. It also takes a fleet's rating for the inverter's. `regmap` reports panels only while they give power.
- **Proposed fix.** Stop the room at zero, keep the inverter's further power as `ExtraWatts`, and remember that panels were seen.
- **Test.** Marked as expected to fail: `agent.TestSunshineDoesNotMakeABatteryChargeAgainstItsWish` (H3115). None shows H3114 or H3110 yet.
