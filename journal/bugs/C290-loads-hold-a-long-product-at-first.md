# Loads hold a long timed product for the first minute

- **Status.** Open.
- **Found by** the test of [choosing homes that last](../products.md#choosing-homes-that-last).
- **Symptom.** 600 mixed homes boot together under `gb-static-ffr`, and a dip comes 5 s after they are armed. In two seeds of six the response fell 4.7% and 6.6% short within the half hour, which costs pay. With the dip a minute later, none fell short.
- **Cause.** The first homes to check in fill the share, before the batteries' offers are known. Each load then leaves at a check-in of its own, and only while the 5% surplus covers it. One charger is 3.7% of that region.
- **Not tried.** Recalling those loads every second, which in a large fleet is a burst of check-ins.
- **Test.** `virtual.TestAMixedFleetLastsThoughItWasOnlyJustArmed`, which is expected to fail. It runs only in the audit.
