# V800: a swap in calm is briefly short

Open: a fix was tried, and failed. A sweep of seeds 1 to 70 found it in `TestProductSchedules/29`, which is kept.

A region turns to a product that only batteries may serve. Each load loses its plan at its next check-in. A battery can have that room only once the load has acknowledged, and must then check in and acknowledge too.
So when several loads leave within half a second, the region lacks them all for about that long. It needs no swap. We saw up to 8% of a share more than the promise allows. That is reported.

We had a load of over 2% of the share keep its plan, unrenewed and for at most half a lease, until the last gap was filled. The south then held under three orders. But it freed its product later, and the north, which waited for that,
fell short in 2 runs of 11. A fix must pace the loads without slowing a swap. To hold each load for only one more check-in made most shortfalls smaller, but left them in 7 runs of 12.

`TestLoadsLeaveAProductForBatteriesAsFastAsThoseTakeOver` is marked. Each of its three runs has shown the bug under every order tried.

Product/7 shows it under order 1. Two chargers of 7.4 kW leave 0.6 s apart, and the north is 2 kW beyond the promise for 20 ms.
The checker of d134ffbf leaves that moment unjudged, as part of a second change of product. That commit passes orders 1 to 6, which so shows nothing.
Selling/7 shows it too, but on top of [V950](V950-a-region-that-shrinks-as-it-turns-keeps-no-plans.md).
