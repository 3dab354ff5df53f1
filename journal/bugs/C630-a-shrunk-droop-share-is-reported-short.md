# C630: a droop share that shrinks in a dip is reported far short

Open. A tester of [V8](V8-a-regions-limit-was-a-sum.md)'s fix found it, and that fix caused it.

A share of 300 kW was halved in a shallow dip, with no fault. For part of a round of check-ins, the region was reported at as little as 52 to 74% of its new share, on real processes. Before the fix that was 99.9%.
Running responses still covered the share, and a dip is left out of the 97%. But the reported capacity and the fleet's reserve go by plans.

Responding batteries are cut, since the old plans still fill the line. Later in the same round the loads at deeper steps give those up. The batteries are raised only at their next check-in.

We tried not counting unheard homes as responses that outlast a battery's, which changed little. A load could keep its step until the share is covered, but if no battery then fits, promise 5 breaks again. So we left it.
`TestADroopShareThatShrinksInADipIsReportedInFull` is marked as showing it.
