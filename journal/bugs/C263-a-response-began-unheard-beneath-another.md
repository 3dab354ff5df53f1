# A response that began in a cut, beneath an older one, lost its room

Fixed.

- **Found by** one of 48 drawn scenarios with two dips and up to three changes of share and product, in virtual time.
- **Symptom.** The new product's plans in force passed 105% of its curve by 1 W.
- **Wrong guesses.** That the [leeway](../shrinking-beside-responses.md#when-the-responding-homes-cannot-hold-the-share-at-all) had caused it, but older builds failed too. Then rounding.
- **Cause,** traced by comparing the checker with the ledger, home by home. A battery still gave 570 W under the old product. It was cut off through a second dip, and began a response of 183 W under the new one.
  A request states only the larger. The ledger [allowed for the other](C251-a-response-that-was-not-stated-lost-its-room.md) only if it heard the home in the dip. So when the plan fell to 147 W, it gave the rest away.
- **Fix.** It does so too when a home whose load is off reports a dip in which it was not heard.
- **Test.** `ledger.TestAResponseThatBeganUnheardBeneathAnotherKeepsItsRoom` fails without the fix. The scenario passes under orders 1 to 4.
- **A second case,** found by reading. A report that was not yet proved was taken out of the request before the ledger saw it, so that response lost its room. Now it is only kept from being filed.
  A forgery can thus make the ledger count more, but never less. The missing report had also made a home that had just booted seem to keep its credential's fallback. `shard.TestAReportThatIsNotYetProvedKeepsRoomForItsResponse` shows the first.
