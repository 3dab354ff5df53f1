# H412, H407, H413 and H414: ordinary chargers were misread

Fixed. A tester of the connectors wrote mock chargers from OCPP 1.6, and from other projects' reports of real ones.

| id | how it showed | the cause and the fix | the test |
|---|---|---|---|
| H412 | A car on one phase shed 7,360 W for a plan of 3,680 | A charger divides a limit in watts among three phases unless told otherwise, which took it under 6 A. The profile now has `numberPhases`, from the watts that an ampere was seen to give | `TestALimitInWattsNamesTheCarsPhases` |
| H414 | A car with five times its need was never offered | A sample repeated the session's starting energy after the live one. Such values were skipped only for power, and now are for every measurand | `TestAValueFromASessionsStartHidesNoLiveOne` |
| H413 | An empty charger showed a fault, and was asked every 2 s | It sent no power. That meant 0 W only while paused, and now also with no session | `TestAChargerWithNoCarNeedNotSendItsPower` |
| H407 | A charger with the right key was turned away | OCPP-J has it send the bytes that the key's digits stand for. Both forms are now taken | `TestAKeyInHexadecimalMayComeAsItsBytes` |

Counting the phases that report a current would not do for H412: many chargers send one figure. The fixes cost about 15 lines.

## Attacked

A charger that [sums its phases' currents](H593-a-summed-current-named-one-phase.md) was told of one phase, and shed nothing. So the number is now sent only where it is known.
