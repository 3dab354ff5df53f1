# C3401: nobody covered a cut-off region's FCR-N under a long lease

- **Status.** Mended
- **Found by** a tester of the reserve.
- **Symptom.** Under a lease of 10 minutes, half of the sale was armed 75 s after a cut-off region's last plan had ended, beside homes that could hold it all.
- **Cause.** A home's offer stood for the contract's lease, though a continuous plan lasts two minutes at most. So the dark region seemed able to fill its room.
- **Fix.** The offer of a home that has a plan ends with that plan's lease.
- **What we turned down.** Two minutes for every offer. A home with no continuous plan may check in less often than that, and would never have been known for long enough to get one.
- **Test.** `continuous.TestAnOfferEndsWithItsPlanHoweverLongTheLeaseForDipsIs`.
- **Cost.** None under a lease of up to two minutes. Under a longer one, a home that was dark needs one more check-in to get a share again.
