# B760: a long activation was dated from its end

Fixed, for agents that are upgraded. Older ones get no share of a timed product: see [admission](../admission.md).

- **Found by** the developer of [B416](B416-a-near-miss-of-ffr-is-settled-short.md)'s fix, with the test over the presets. It was not played on real processes.
- **Symptom.** Under `gb-static-ffr` every report's crossing was 0.4 s early, and so was its power in the event's series. Its energy was right.
- **Cause.** A device dated the crossing at the release, from the latest time that it had heard. Its clock and the cluster's can part by 0.9 s in half an hour.
- **Fix.** The calendar keeps the most precise fix of the running activation's crossing. It is used if the latest fix agrees with it, and is forgotten at a theft.
- **Test.** `device.TestALongActivationIsDatedByTheTimeHeardNearItsCrossing`.
- **Cost.** A device takes 32 bytes more.
- **Attacked.** By reading only, which found nothing.
