# V2, V3: no drawn schedule judged a shortfall in mid-run

Fixed. A review of the checks that had been loosened since the first release found that Slow/9700035 passed with a region at 52% (V2), and Product/8100012 at 58% (V3).

Only `contained` had looked at the reserve in mid-run, and only in a schedule with liars. When it blamed them for what running responses held, it was taught not to, and nothing took its place.

The checker now has [`shortfalls`](../../internal/sim/check/README.md#shortfalls), which the drawn schedules demand, with liars or without. It goes by deliverable power. A shortfall must be no larger than running responses hold,
and each answer of the API must show it. `TestAShortfallIsReportedAndNoWorseThanResponsesForce` has the forgeries. The forced shortfalls themselves stay open, as [C7](C7-loan-grew-as-a-cut-healed.md) and [C22](C22-growth-waits-for-responses.md).

We judged some 170 recorded schedules with each draft. The first left out a fault of nodes only while answers were slow. That failed the schedules of lost sites, in which homes are answered though their own shard has no majority.
So the time with three nodes down counts as an outage too. It also found [V11](V11-dark-homes-hold-their-shares.md) and [V13](V13-a-second-change-of-product-keeps-no-plans.md).
