# K59: a dip in a hand-over lost pay

Fixed.

- **Found by** reading [our own account](../full-pay.md), which preferred this to a hole in the reserve.
- **Symptom.** With one region's homes cut off, a sound static fleet gave 104% in a dip, and lost a quarter of its pay.
- **Cause.** Shards planned for 104.9% in a hand-over, and in a late swap of products. The buyer pays in full up to 103%, so the fleet was wrong, and not the score.
- **Fix.** The surplus stops at the product's tolerance, if that is under the ceiling.
- **Test.** `virtual.TestADipInAHandOverIsPaidInFull` has an error of 4.0% without the fix, and 2.4% with it.
- **Cost.** Under static and droop, a hand-over has two points less of surplus to pay for its lag. The tests of hand-overs still keep their 97%.
- **What is left.** A small fleet with no batteries can pass 103% by one load, since covering the share comes first.
- **Attacked.** By reading only, which found nothing.
