# H434: an empty reserve was refused

Fixed. A tester of homes posted an empty `reserve_percent`, which the manual says takes a limit away, and got 422.

It was parsed as a number, and a test listed it among the values to refuse. It is now 0. The page's own form still requires a value, so a box that is cleared by mistake gives nothing away.

The test is `TestAnEmptyValueTakesEachLimitAway`.
