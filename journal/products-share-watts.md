# Products share only watts

**Today** the curves of all products share a shard's watts, and each product's curves fit its own shape. No frequency of one product is compared with the other's.

## The problem

Promise 5 used to bound the sum of all curves at every frequency. A static response begins in full at the trigger, where the droop line is at zero, so no droop contract had room for one.
Four mechanisms worked round that: plans parked at 49.5 Hz ("the foot"), remembered peaks, a crossing that waited for every shard, and cuts of loans. Each mended one bug and caused the next.

| bug | harm |
|---|---|
| [C73](bugs/C73-plans-at-the-foot-count-in-full.md) | a dip got 88% of the line that was reported |
| [C101](bugs/C101-liars-send-batteries-to-the-foot.md), [C172](bugs/C172-two-homes-keep-batteries-at-the-foot.md) | one static watt displaced up to 30 of droop, so liars did more harm than their ratings |
| C20, C24, C71, C72, C121, C236 | regions were short during a change. With one region cut off as droop turned static, a dip got 15% of the contract, and no promise was broken |

## The rules

1. No grant takes the plans and responses of all products together over 105% of the budget.
2. No grant takes the present product's curves over that product's own curve.
3. An earlier product's plans are never renewed. They and their responses count by watts alone.
4. Each shard turns to the due product at once. A share grows only by watts that others have freed.
5. A product that comes back may still be in force at its old shares. So it gets no share and no loan that its earlier plans may still need.

## The options

| option | result |
|---|---|
| Keep the foot, and mend each bug | Five attempts at C101 and C172 failed. Their pages have them |
| Budgets and loans as vectors over frequency | Not built. One stuck static home would still fill the shallow levels |
| Rules 1 to 4, as a prototype | The gains below. But its checker allowed the fleet its loans, and either contract's curve. Without the first allowance `TestBlockSchedules/14` failed four times of four, at up to 115%. The second passed 191 kW at 49.79 Hz, as static 100 kW turned to droop 200 kW |
| **Rules 1 to 5, with neither allowance** | Chosen. That schedule passes |

The wrong guess was that a loan is only watts, and so is safe under any product. It is not when the product comes back, and the lender's homes still hold its curves.

These figures are the prototype's, in simulation. They were not measured again with rule 5.

| | before | after |
|---|---|---|
| the dip with a region cut off | 15% | 82% |
| least reported, as batteries turn to droop in a dip | 54% | 101% |
| C73: delivered, of the reported line; four seeds | 91 to 96% | 97 to 99% |
| `BenchmarkStorm`, ns a check-in, static / droop | 1,240 / 1,170 | 1,150 / 1,140, which is within the noise |

What was left of C73 had another cause: loads come and go at any level, and leave dents of up to 3.6% in the droop staircase. A separate change has the planner move a load into a dent that it fits.

## The cost

The megawatts are as safe as before, but not every frequency is. In 28 of the prototype's 111 plays with a change, the fleet passed the old limit somewhere between the trigger and full depth, at worst by 19% of the larger contract.
We judge that a grid operator needs the missing power more, and promise 5 says what holds. A share that moves from a cut-off region still waits for its leases.

## A second reading

A reader who did not write the change read the checker's, and tried it.

- **Three doctored histories** that were written against the prototype's checker all break `overshoot`: 312 kW and 191 kW at 49.79 Hz, and 125 kW of static plans behind a loan.
- **Twelve new block schedules,** 7300001 to 7300012, pass under order 1. So do number 14 and `TestAProductComesBackWhileItsResponsesRun`.
- **The checker is stricter** in three ways. Old responses excuse no valid plan, the fleet's droop line has no allowance of ratings, and no battery may be left out of a report.
- **It is looser** in two, which both follow the promise's new wording. A region may have its old responses *beside* its new limit, up to its old limit, where it had the greater of the two.
  So the doctored case of idle homes that keep their shares needs 53 of them, and not 3. And each region is judged by either contract, where all had to keep to the same one. The fleet's megawatts bound both.
- **One fault was found,** by the stricter rule for valid plans, in `TestARestorePublishesALoanThatResponsesStillHold`. A share fell from 100 to 60 kW in a dip, and the plans were cut to 78 kW, with a loan.
  The cluster was then restored. A shard that is learning never counts as over its budget, so it renewed each response in full, and the plans went back to 129 kW. It now renews no more than the plan that the home holds.
