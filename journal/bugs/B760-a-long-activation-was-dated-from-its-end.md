# B760: a long activation was dated from its end

Fixed, for agents that are upgraded. Older ones get no share of a timed product: see [admission](../admission.md). Under `static` their records say `loose_crossing`, once the drift can be over 0.1 s (`settlement.TestARecordSaysThatALongActivationWasDatedFromItsEnd`).

**Why the cluster cannot mend that date.** The report has one date, one length, and an uncertainty that truly covers the drift. Settlement already moves the date within that, as far as the dip's shape rules a time out.
Within what is left, a clock that ran fast and a sensor that crossed a little sooner give the same report. Shutting such agents out would not end it either: the first release's cannot be told from sound firmware, and the protocol allows any firmware to date so.
The caveat goes by the report's own uncertainty, and so covers them all.

- **Found by** the developer of [B416](B416-a-near-miss-of-ffr-is-settled-short.md)'s fix, with the test over the presets. It was not played on real processes.
- **Symptom.** Under `gb-static-ffr` every report's crossing was 0.4 s early, and so was its power in the event's series. Its energy was right.
- **Cause.** A device dated the crossing at the release, from the latest time that it had heard. Its clock and the cluster's can part by 0.9 s in half an hour.
- **Fix.** The calendar keeps the most precise fix of the running activation's crossing. It is used if the latest fix agrees with it, and is forgotten at a theft.
- **Test.** `device.TestALongActivationIsDatedByTheTimeHeardNearItsCrossing`.
- **Cost.** A device takes 32 bytes more.
- **Attacked.** By reading only, which found nothing.
