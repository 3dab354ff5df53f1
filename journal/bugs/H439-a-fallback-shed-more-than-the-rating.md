# H439: a fallback shed more than the rating

Fixed. A tester of the homes' clients enrolled a 3 kW heater as 2 kW. It rightly offered nothing, but when it was cut off its fallback shed all 3 kW.

Only the offer asked `overRating`. Now the start of a fallback's response does too. Such a home gives nothing until it is enrolled with its true rating.
The test is `TestAFallbackShedsNoLoadThatDrawsMoreThanItsRating`.

A load that passes its rating while it holds a valid plan is left as it was: it withdraws its offer at once, and sheds until it has another plan, since the cluster counts on it (promise 1, and `TestALoadThatHasOutgrownItsPlanStillSheds`).

Attacked: a heater that came on after the crossing was still shed ([H583](H583-a-late-heater-was-shed-over-its-rating.md)).
