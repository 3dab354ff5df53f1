# N351: a home's fourth resend went back to a gateway that could not serve it

- **Status.** Fixed.
- **Symptom.** `virtual.TestAnAilingNodeCostsLittleMoreThanADeadOne` failed in the audit at f2164a04, where a leader is not heard by two nodes and syncs take no time. Its two cases of that are the same run.
  At 9e5abcd4 it failed under 16 of the orders 1 to 20. Order 1, which CI plays, passed by 56 ms.
- **Cause.** Two of the five gateways cannot reach the leader, which makes way only after 2.8 s. This is a home of one of them:

  | resend | after | goes to | |
  |---|---|---|---|
  | 1 | 0.3 s | another gateway | may be deferred, while the leader waits for the two silent nodes' vouchers |
  | 2 | 0.55 s | its own | |
  | 3 | 0.8 s | a second other | one time in four, the other that is cut off |
  | 4 | 1.35 s | its own | |
  | 5 | 2.5 s | a third | |

  Over 50 of 1,000 homes got their first reply only after the fifth. That had gone after about 1.4 s, until [waits were doubled](../congestion.md). So this was a regression, though never released.
- **Fix.** A home that was told to wait 0.3 s or less sends the fourth to a third gateway. So short a wait means that the links have room, and a gateway that could serve the storm would have done so by then.

  | | p99 wait | with a kill | orders that fail |
  |---|---|---|---|
  | before | 2.96 to 3.32 s | 1.84 to 2.18 s | 16 of 20 |
  | after | 2.24 to 2.68 s | 1.80 to 2.00 s | 0 of 18 |

  The second row also has [N350](N350-a-joining-fleet-kept-the-links-full.md)'s slack. At 4ddd7c0a, orders 19 to 30 all pass.
- **Not built.** The same for longer waits: in a large storm other gateways defer a copy, so the home's own is the better bet. And a leader that makes way sooner, which would bring back needless elections.
- **Test.** `device.TestInASmallStormFourResendsReachThreeOtherGateways`.
