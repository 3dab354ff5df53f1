# A charger that had failed was paid for the rest of the dip

- **Status.** Mended.
- **Found by** a tester of the clients and connectors.
- **Symptom.** A connector said `Faulted` 10 s into a dip of 30 s. It was settled 218 kJ for 71, and went on offering. One whose car wanted no more got 118 kJ.
- **Cause.** Only `Available` and `Finishing` were idle. And an idle load's offer still came from the baseline that the response had frozen.
- **Fix.** A connector that draws nothing is idle in every status in which it cannot charge. So is one that goes from `SuspendedEVSE` to `SuspendedEV` under our profile; after a hand-back that is only a car waking. An idle load offers nothing.
- **Tests.** `ocpp.TestAConnectorThatCannotChargeOrWhoseCarIsFullIsIdle` and `agent.TestAnIdleLoadIsNotOfferedAtItsOldBaseline` failed before. `TestACarThatIsWakingAfterAHandBackIsNotIdle` is a guard.
- **Run again.** With real agents both are settled 76.7 kJ, for 71.0.
- **Cost.** The equipment is read once a second, so up to a second is still paid, as in H18. After an owner's override, the seconds that the car takes to wake may not be paid.
- **Attacked.** The first case again, with real agents: both are settled 76.9 kJ for 70.7, which is that second. By reading: a fault that is reported only for connector 0, the whole charger, was ignored. See [H87](H87-fault-of-the-whole-charger.md).
