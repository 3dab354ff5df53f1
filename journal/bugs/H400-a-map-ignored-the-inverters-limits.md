# H400, H402, H404 and H405: a register map offered what the inverter said it could not give

The AlphaESS and FoxESS maps now read their batteries' limits, their states and their panels (`TestAnAlphaESSAndAFoxESSOfferOnlyWhatTheySayTheyCanGive`). The registers are from the tables of `SorX14/alphaess_modbus` and
`senalse/ha-alphaess-modbus`, and from a copy of FoxESS's own. One by one AlphaESS's would take ten more requests, so near registers are read together, and it takes one more.
A limit or a state that has only ever read zero counts as blank, but for a current beside a live voltage. AlphaESS shows no limit on its output, so its panels are taken off its rating.

AlphaESS's own reserve is read too (`TestAnAlphaESSKeepsItsOwnReserve`), in one more request every 2.5 s. Several public integrations agree on register 0x850, and not on its scale: the maker's table has tenths of a percent, and
`impact0815/node-red-contrib-alphaess-modbus` reports systems that count whole ones. Tenths alone would read a reserve of 50% as 5%. Whole percent alone would read a reserve of 10% as 100%, and take the home out.
The charge at which charging stops, at 0x855, has the same unit, so both are tenths if either is over 100. If neither is, whole percent keeps the more. Whether a dispatch would pass that reserve is not known: it is the owner's, so it is kept.

Fixed. A tester of the connectors wrote mock inverters from the makers' tables. In each case the cluster reported 5,000 W.

| id | the inverter said | a dip got |
|---|---|---|
| H400 | its panels used 5.5 kW of its 6 | 500 W |
| H402 | it was at its own reserve of 50% | 0 W |
| H404 | it could charge at only 2,560 W. The agent wrote a rate of 195% | 2,560 W |
| H405 | it was at 10%, where our own command tells it to stop | 0 W |

## The cause

A map could name one limit, on export, and a reading had no place for a floor.

## The fix

A reading has a `Floor`, and the greater of that and the owner's reserve counts. For any map that commands SunSpec model 124, the driver reads every limit, reserve and fault of the 100 series itself.
Other maps can name `max_import_w`, `floor_percent` and `stops_at_percent`. No percentage is written beyond 100, and a release puts both rates back.

| option | why not |
|---|---|
| put the SunSpec points in the shipped maps | the manual tells people to copy a map, and every copy would have kept the bug |
| take the panels' power as the AC output less the battery's | those come in two requests. If the battery steps between them, the panels seem to leap by 5 kW, and the response is cut. The panels' modules come in the battery's own request, and DC errs on the safe side |
| read all of it every time | four more requests for each reading of a response. Settings stand for 2.5 s, as in the 700 series' driver |
| let the mended maps get new digests | the probe's record has the digest, so every upgraded agent would have waited for a visit. Shipped maps keep theirs |

The tests are `TestEveryLimitThatAnInverterPublishesIsRead`, `TestARateIsNeverOverItsWholeNorLeftBehind`, `TestAMapsOwnFloorIsRead` and a row of `TestTheOwnersLimits`.

## The cost

About 170 lines, and up to four more requests every 2.5 s. A hybrid inverter sells less in sunshine, and one that may not charge from the grid sells little for rises.

None of this has met real equipment.

## Attacked

The release probed each shipped map, and the new agent then ran it. At 40 ms a request, about the slowest that the release accepted, a dip that came as the limits were being read was answered in 0.42 s.
Two things broke: [charging beside a clipped inverter](H591-a-clipped-inverter-offered-its-charging.md), and [blank registers](H592-blank-registers-took-an-upgraded-home-out.md).
