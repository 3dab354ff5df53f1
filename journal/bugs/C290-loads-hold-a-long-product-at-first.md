# Loads hold a long timed product for the first minute

- **Status.** Fixed by [admission](../admission.md): a long timed product takes only batteries, and its sale needs 200 of them. The test is `shard.TestALongTimedProductGoesToNoLoad`. The rest of this page is history. [Some of it is still open](#still-open).
- **Found by** the test of [choosing homes that last](../products.md#choosing-homes-that-last).
- **Symptom.** 600 mixed homes boot together under `gb-static-ffr`, and a dip comes 5 s after they are armed. In two seeds of six the response fell 4.7% and 6.6% short within the half hour, which costs pay. With the dip a minute later, none fell short.
- **Cause.** The first homes to check in fill the share, before the batteries' offers are known. Each load then leaves at a check-in of its own, and only while the 5% surplus covers it. One charger is 3.7% of that region.
- **Fix.** A load gets no share of such a product at its first request. It is recalled a second later if the batteries have left a gap. In one traced start, loads had held 122 kW of 210, and 10 kW after 24 s. They now held none, and the share was planned within half a second of when it had been.
- **Batteries too.** With that alone, seven seeds of eight had an error of 0.0%, and one 3.7%. The first batteries had been given their whole offers, so they now get 70% at first. The same seeds then had 0.0% in five, and 0.7, 0.9 and 1.7%. Two more had 0.1 and 0.2%. Pay is lost over 3%.
- **What is left.** Loads that come seconds before the batteries still take shares, as they must for the region to be armed.
- **Test.** `virtual.TestAMixedFleetLastsThoughItWasOnlyJustArmed`. It runs only in the audit. `TestLoadsLastThroughALongTimedResponse`, with no batteries, is expected to fail: its error is 8.1%.
- **Why that cannot be mended.** The fleet is truly short, so the score is right. No home may start once frequency is back (promise 9), none may be kept on against its owner (promise 7), and at most 105% may start (promise 5). So pay is lost whenever over 8% of the share stops within the half hour.
- **Batteries stop too,** as their owners opt out. In one seed of 800 homes, 5 s after they were armed, batteries with 9% of the share stopped, and the error was 3.4 to 3.8%. A battery's first share is now 46% of its offer, not 70%, so that the share is spread over a tenth more homes.
  In six seeds the worst error went from 3.7% to 1.6%, and `TestBatteriesLastThroughALongTimedResponse` passes. That makes the loss rarer, and no more: the simulator's owners opt out at about 4.6% a half hour, so by chance over 8% of a small region's share still can.
- **Not taken.** Raising the batteries that are still responding. An activation has one response, which no later plan changes, and released firmware keeps to that. Nor did we find a published tolerance of this buyer's to use in place of the 3%.

Attacked: a second reader read the changed checks, and tried nothing more.

## Still open

Under `gb-static-ffr`, pay is lost if owners opt out of over 8% of the share. Such a sale could be made to keep more surplus, or be refused. No test is marked for it yet.
