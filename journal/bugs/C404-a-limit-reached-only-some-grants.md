# C404: a home that was rerated in a dip kept its old watts

Fixed.

- **Found by** a tester of the reserve, on real nodes.
- **Symptom.** Ten responding batteries were rerated to 500 W, and went on getting fresh leases for their old watts. Cut off as the dip ended, they gave up to 2,768 W in a second dip, 90 s later.
- **Cause.** A new rating, a suspension and a product for batteries alone all worked by cutting the home's *offer*. But several rules grant without looking at the offer: the renewal of a running response,
  a plan that waits its turn to leave a small region (`waitsItsTurn`), and every fallback ([C403](C403-a-fallback-over-a-new-rating.md)). Suspension had a patch of its own for the first, which granted nothing at all ([C414](C414-a-suspended-home-lapsed-in-a-dip.md)).
- **Fix.** `shard.bound` is the most that a home may be asked for. It is worked out once for a request, and applied last to whichever curve a rule has chosen. The special cases for suspension are gone.
- **Two more of the kind,** which the test showed. A load kept its plan, in a dip or in a small region, once its product had become one for batteries alone. And a load whose plan was within its new rating kept it though it drew more: its offer had been cut to nothing, so it no longer seemed to have outgrown anything.
- **Test.** `shard.TestALimitBoundsAHomesNextPlanWhateverItIsDoing`. Nine of its ten cases fail without the fix.
- **Cost.** A large home that is rerated in a small region no longer waits for another gap to be filled first. A running response still goes on, since no server may end one.
- **What failed.** Nothing else was tried.
