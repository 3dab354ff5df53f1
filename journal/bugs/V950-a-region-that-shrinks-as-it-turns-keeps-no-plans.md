# V950: a region that shrinks as it turns keeps no earlier plans

Open, and no fix has been tried. A second reader found it by tracing `TestSellingSchedules/7` under order 1.

The north turns from 63 kW of droop to 35 kW of a product of which the south still holds 17.5 kW. It should keep droop plans for the difference.
But its shard's target is already 35 kW when the turn comes. `swapTo` takes the plans above that for an unfinished earlier change, and begins no swap.
So the budget falls to 17.5 kW, and takes 6 s to grow back. As loads leave ([V800](V800-a-swap-in-calm-is-briefly-short.md)) the north falls to 65%, up to 3,850 W beyond the promise. That is reported.

That condition is as it was at d134ffbf, whose checker fails this history too. At that commit the same change of contract, in calm, fell short in 2 seeds of 8.

`virtual.TestARegionThatShrinksAsItTurnsKeepsItsEarlierPlans` is expected to fail. A fix must still end the earlier plans within a lease of the shrinking (promise 5).
