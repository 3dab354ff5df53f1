# B404: a static region loses its pay because another sells a timed product

Fixed.

- **Found by** a tester of the books.
- **Symptom.** Frequency recovered through 49.85 Hz at 3 mHz a second. Beside `nordic-ffr` a sound static region got an error of 34%, and a pay factor of 0. Beside `static` the same response got 1.
- **Cause.** A latch that shared the band's release was given no time to come back, since it would do so after the event. But a timed product keeps the event open. Droop had the same fault.
- **Fix.** Every product has 75 s after its own release, whatever the fleet's band is and whatever is sold beside it. The release has [a sensor's accuracy](B412-a-slow-fall-pays-nothing.md).
- **Tests.** `settlement.TestAStaticRegionIsPaidAlikeBesideATimedProduct`, and `TestTheWayBackAfterAProductsOwnReleaseIsNoError`, in which a fleet that is late, over or unasked gets nothing. The tester's script and its control both give 1.
- **Cost.** Static is allowed 75 s even in a fleet that restores within 45 s.
- **Attacked.** By reading only, which found nothing.
