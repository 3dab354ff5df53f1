# H583: a heater that came on in a dip was shed over its rating

Fixed. A tester of [H439](H439-a-fallback-shed-more-than-the-rating.md)'s fix let the thermostat of a 3 kW heater, enrolled as 2 kW, close 4 s into a dip. Its fallback shed all 3 kW.

That fix looked at the rating only as the response began, when this heater drew nothing. The look has moved to where the setpoint is raised. It cost nothing.

The test is `TestAFallbackShedsNoLoadThatComesOnOverItsRatingInADip`.
