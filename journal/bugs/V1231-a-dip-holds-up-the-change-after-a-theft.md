# V1231: a load that a thief had left off held up the next change of contract

Fixed, for a load that offers its power again, and whose hidden plan was for its whole rating.

- **Found by** `virtual.TestTheDrillForAStolenNode`, with the race detector, under order 1.
- **Symptom.** The operator put the contract back after a theft. Two leases later all of it was armed, but the change was still shown as waiting for one shard.
- **Cause.** A car of 7,360 W was still off, from a dip under one of the thief's plans. The ledger never granted that plan, so it counts the response as hidden power. That is why it was not in `Outlasting`, which would not have ended the change anyway.
  The car offered its power again only once the shard of 70 kW was nearly full, and missed the room by 238 W. Other homes took the share, so the shard had both in force until the car was back.
- **Fix.** Batteries give way until such a load fits, and it then takes a share (`besideHidden` in the planner). That adds nothing to what may be in force.
- **Tests.** `shard.TestAfterATheftALoadThatIsStillOffTakesAShare` fails without the fix. The drill has no mark, and passes with the detector.
- **What failed.** At first the load was let in only while the shard was over its ceiling. The batteries' cuts had ended that, so the shard stayed at 96%.
- **Cost.** One flag in each account. The region falls to 105% less that load until its next check-in.
- **What is left.** A hidden response whose home offers nothing can take no share, nor can one under its rating. Unless hidden power is within 7% of the share, the change waits for its end, since the reserve is never cut short for it.

Attacked: in simulation, with a load under its rating, which found [C1460](C1460-batteries-made-way-for-a-load-that-could-not-fit.md). On real processes a node was replaced as stolen in a dip and the share halved, with no thief, and the plans fitted.
