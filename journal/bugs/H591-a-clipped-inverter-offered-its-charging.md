# H591: an inverter near its limit offered all of its battery's charging

Fixed. A tester of [the fix to H400](H400-a-map-ignored-the-inverters-limits.md) found it with a mock.

A 6 kW hybrid had 9 kW of sun, of which its battery took 4. The cluster reported 4,000 W, and in a dip the grid got 1,000 W.

The driver took the panels' power off the inverter's limit, but stopped at zero. That forbids a discharge, and still lets all of the charging be offered.
The limit may now be negative, as a site's export limit already could be: the battery must go on taking 3 kW, and 1,000 W is offered.

A row of `TestEveryLimitThatAnInverterPublishesIsRead` had demanded the zero, and now demands the true figure. The cost is that a home with more panels than inverter sells less at noon.

A rise has the mirror of this, which was not tried: if the inverter is already turning its panels down, more charging comes from them and not from the grid.
