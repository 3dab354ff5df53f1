# C943: batteries made way for steps that were about to move

Fixed.

- **Found by** `virtual.TestAShareThatShrinksInADipIsWholeThoughTheStormIsLate`, which began to fail under about one order in five. It had passed 16 of 16 at d134ffbf. No commit that we tried stood out, so we take the change to be one of timing.
- **Symptom.** A droop share shrank in a dip from 250 to 150 kW, and the plans fell to 133 kW. An outage at the release kept them there for 3 s.
- **Cause.** Loads' steps overfilled a shallow level of the smaller line. So no battery's line had any room, and each was cut to nothing, though the share was no longer covered.
- **Fix.** A responding battery keeps as much of its line as the other plans leave uncovered. The steps move deeper at their own check-ins, as before.
- **Cost.** A shallow level can stay over the new line until those loads check in, which is within the change's one lease.
- **Test.** That test now passes under orders 1 to 24.
