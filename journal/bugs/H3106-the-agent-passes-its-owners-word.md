# H3106, H3119, K3029: the probe and a dip can pass the owner's word

- **Status.** Open
- **Found by** a tester of homes, with real agents of 0.3.0 and mock inverters, each at least twice. K3029 is from the journal.
- **Symptom.** H3106: set `lend_percent` to 0 or 20, and run the probe. It discharges all 5,000 W. H3119: cancel the agent's command at the inverter. The status says "left alone for 10 minutes", but a dip 30 s later commands it, and after a restart so does the schedule. K3029: an inverter that restarts is taken for its owner, so its schedule waits 10 minutes.
- **Cause.** The probe goes by `Limits.apply`, which lacks that limit. `steward.leftUntil` stops only the wish, and is not saved. A restart and an owner look alike.
- **Proposed fix.** Cut the probe to what is lent. Offer nothing while the battery is left alone, and save that time. K3029's only known cure risks overruling the owner.
- **Test.** Marked as expected to fail: `agent.TestAProbeAsksNothingOfABatteryThatIsNotLent` (H3106), `agent.TestABatteryThatIsLeftToItsOwnerIsNotCommandedInADip` (H3119). None shows K3029 yet.
