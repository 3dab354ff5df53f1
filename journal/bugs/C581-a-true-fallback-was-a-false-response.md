# C581: a true fallback was called a false response

Fixed. A tester of [C408](C408-a-dead-plan-answered-a-second-crossing.md)'s fix sold `nordic-ffr`, and held frequency at 49.785 Hz. A home that was cut off followed its fallback. When its line healed it was named a suspect.

The fix caused it. Calm is now judged in FFR's band, but every fallback begins at 49.8 Hz. The device dropped `shallow` for any response, and the ledger took that flag only with `unanswered`.
Both now keep it beside a fallback's response. A liar gains nothing: a request that is answered and holds no plan's response is counted as offering 0 W.

The tests are `TestAnActivationIsShallowUntilTheWatchedTriggerIsCrossed` and `TestAFallbackInAShallowDipIsNoFalseResponse`.
