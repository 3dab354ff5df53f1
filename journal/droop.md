# Switched loads on a recovering frequency

**Today** under the droop product a switched load comes back on once frequency has stayed 7 mHz above its step for 0.3 s, or for 3.6 s after its second shedding. At [25 mHz above the step](#a-swing-is-no-hover),
0.3 s is enough then too. After a third it [stays off until the release](#three-sheddings-and-not-ten). A battery follows the line in moves of 8 mHz. After the release, load comes back within 45 s, [in the slot that its plan names](restoring.md).

**Problem.** Under droop, about half of the armed power is heaters and chargers on a staircase. If they stayed off until
the release, as static loads do, the fleet would still deliver half its power at the top of the line: on 9 August 2019
frequency took 80 s to climb it. So they must come back on the way up. Three things are asked at once: delivery within 5% of the
line, no chatter, and load back at no more than 2.5% of the contract a second.

## Options

A load comes back once frequency has been *hysteresis* above its step for a *dwell*. Measured with `TestDroopFollowsMeasuredTraces`
(2,000 devices, the real planner, 5 mHz of noise), worst of eight seeds on the three traces. Error is the distance from anything
that the line asked for in the last second, as a part of the armed power.

| hysteresis | dwell | over the line | most sheds of one load |
|---|---|---|---|
| 5 mHz | 3 s | 11.7% | 2 |
| 5 mHz | 1 s | 5.8% | 3 |
| none | 0.5 s | 3.6% | 13 |
| 10 mHz | 0.5 s, × 8 at each new shed | 5.0% | 2 |
| 5 mHz | 0.5 s, × 8 | 4.4% | 3 |
| **7 mHz** | **0.3 s, × 12** | 3.9% | 3 |

Delivery was never more than 2.3% under the line.

**Chosen:** a short first dwell that grows. A fixed one has to be short for the Nordic trace, which climbs 19 mHz a second
from its nadir, and long for the minute that it then hovers. A load that has to be shed again has learnt that it is in a hover: its
dwells are 0.3 s and 3.6 s, and after a third shedding it stays off until the release. The third was once 43 s, which
[allowed a fourth](bugs.md#a-load-could-be-shed-a-fourth-time).

**Wrong guesses.** The first version drew a dwell of 2 to 4 s, by analogy with the random restoring. It was 9.6% over: the
staircase already spreads the loads, and a car takes another 1 to 3 s to resume. Then 10 mHz looked best on one run (3.9%), and
failed on another (5.2%). Hence the eight seeds.

**The price.** A load's first rest can be as short as one sample, if noise brought it back. We have no minimum rest, because a
load that sits one out would miss a real second fall, and promise 1 says one second.

**Two sheddings at most** was tried again in the audit: thirteen settings, on eight or twelve new seeds of each trace. Staying off after
the second was 5.9% over the line, a second dwell of 12 s 5.4%, and a wider second hysteresis (30 mHz, 1.2 s) 5.2%. Every setting under
5% still had a third shedding in some run. So the limit stays at three, which a load or two reaches in one run of four, and never within 3 s of the second.

Batteries move when frequency has moved 8 mHz, or 2.7% of their share. Noise then seldom writes to an inverter.

On a real cluster with 8,000 devices and a home network, the checker found 2.9% on the British trace and 3.9% on the Nordic one.

## A swing is no hover

The growing dwell took every second shedding for a hover. A true second fall then cost pay ([C770](bugs/C770-switched-loads-lose-pay-under-droop.md)), since a wait in seconds is an error that grows with the speed of the recovery.
A wait in millihertz does not: loads that hold 15% of the share, and come back 25 mHz late, are 1.25% over the line at any speed. So the long dwells now apply only within 25 mHz of the step.

These are the worst errors in `virtual.TestDroopIsPaidInFullInAFastRecoveryAfterSeveralFalls`, with one seed. Pay is lost over 3%.

| | the three traces |
|---|---|
| dwells alone | 4.4, 11.0 and 11.3% |
| **or 25 mHz for 0.3 s** | 1.1 to 1.6% |

25 mHz is five times the sensors' noise, and was the first figure tried. On the three measured traces no load was shed over twice, as before the limit was three.
The earlier trial of a wider second hysteresis kept the limit of two sheddings, which is what made it fail.

Some limit must stay, or a wild sensor could work a relay for the whole sustain time. Any limit loses pay on a trace with more swings than it allows. We first made it ten, and the table's figures are with that.

## Three sheddings, and not ten

A second reader saw that ten broke the released manual's limit of three, and that pauses shared the constant, so that a relay could be worked about twenty times in a dip.

| limit | two falls (two traces) | four falls | the three measured traces | a wild sensor, or a swinging grid |
|---|---|---|---|---|
| ten | paid in full | paid in full | no load is shed over twice | ten sheddings, within seconds |
| **three** | errors of 1.4 and 1.7%: paid in full | an error of 10.5%: pay is lost | the same, since none reaches the limit | three |

So the swing alone mends the reported case, and sheddings beyond the third gain pay only on a trace that we made up. We have no measurement of wear. Seven more operations are little to a relay, but a heater may be a heat pump, whose compressor should not be restarted within seconds, and an agent cannot tell which it has.
Owners were told three, and the aggregator's pay is no reason to take that back.

A response may also pause twice. Those are counted apart, since they come from the equipment's readings, so a load can be switched off five times at worst.

## More falls than sheddings

So after three falls heaters stay off, and the fleet gives too much as frequency recovers ([C770](bugs/C770-switched-loads-lose-pay-under-droop.md)). We looked for a rule that keeps both the owners' limit and the pay.

**A share that batteries can carry is mended.** Heaters took turns at a tenth of every line, to even out the duty, though nothing needed them. They now do so at a hundredth, which fits in the tolerance even if all stay off.
These are the worst errors in percent, for 800 homes whose batteries offer 348 kW, with one seed and one play each. The first figure is of four falls to 49.6 Hz, and the second of six to 49.5. Pay is lost over 3.

| heaters take turns at | 200 kW | 300 kW | 330 kW | 409 kW |
|---|---|---|---|---|
| 10% | 6.1, 10.0 | 5.7, 11.0 | 6.4, 10.9 | 9.0, 16.9 |
| 2% | 1.3, 3.5 | 1.4, 3.0 | 1.6, 3.3 | 9.3, 16.4 |
| **1%** | 1.5, 2.5 | 1.0, 1.8 | 1.5, 2.4 | 9.5, 16.4 |
| 1%, with the dip 5 s after the fleet was first armed | 1.5, 1.7 | 2.5, 4.3 | 4.2, 7.6 | 10.8, 18.3 |

The other rows' dips come two minutes later. In the last, heaters still stand in for batteries that had not been heard. The 97% was owed whether or not those ever came, and a heater can be relieved only at a check-in.
**The cost** is that batteries hold up to 9% more of the share, so a long dip drains them further. Heaters earn the same, since earnings go by offers. Tests that sell little under droop now have fewer steps on their lines.

**No rule follows every trace with a share that needs its heaters.** Let the share be *S*, the batteries offer *B*, and the heaters *H*. Let frequency swing *n* times between the two ends of the line, and never reach the release.
Full pay needs at least 0.97 *S* at the deep end, and at most 0.03 *S* at the shallow one. Batteries can swing by only *B*, since no plan may ask one to charge. So on every fall, loads of 0.94 *S* − *B* must be shed that were on.
They have 3 *H* of sheddings between them. So if *S* > *B* / 0.94, pay is lost once *n* > 3 *H* / (0.94 *S* − *B*). That holds whoever chooses the loads, and whatever they know.
That bound lets a rule choose fresh heaters for each fall, and so begins later than the product does. Between two check-ins, or in a cut, today's protocol allows no such choice, and then **three falls are enough.**
A load sheds whenever frequency passes the step in its plan (promise 1), and plans change only at a check-in. So let three falls to the deep end come between two check-ins, or in a cut. The loads that hold plans give at least 0.97 *S* − *B*, and each has been shed three times.
Now frequency recovers to the shallow end, and there are two worlds. In one it goes on to the release, and in the other it falls again. No home can tell them apart.
If those loads stay off, the first world gets too much, by over 3% if *S* > *B* / 0.94. If they come back, they may not be shed again, and the second world is short by as much. Either loses pay, and the second also fails the grid in a deep dip, so they stay off.
Between *S* = *B* and that share, loads could hold under 3% only if the plans aimed at a bare 97%, which is [the same exchange](tolerance.md#what-no-rule-can-keep) as beside fallbacks. For slower or shallower swings the argument shows less: new plans between the falls, or a new curve, by which batteries count the falls, might follow some.

The 180 MW that must sell are such a share, since those homes' batteries offer 168 MW. A rule can only raise the number of falls that it takes, and these would do so:

| option | why not |
|---|---|
| Loads in turn: one that is spent comes back, and another takes its step | The next fall can come within a second, and no server can call a home. A cut-off region would then give too little in a deep dip, which is worse for the grid than too much. A step that is handed out twice beforehand counts twice against the 105% |
| Batteries count the falls, and give less by the heaters' part | At the shallow end they give nothing already, and the error is greatest there. It also needs a new curve in every device |
| Heaters only at the deep end, beside a steeper line of batteries | It would take three falls to 49.55 Hz, in place of 49.7. But it needs a new curve too, and a wrong guess of the batteries' part leaves a dent in every ordinary dip |
| A wider hysteresis after each shedding | A load that waits out a swing is over the line for all of it, which is the same error |
| Sell only what batteries can follow | It ends the fault, and 180 MW would no longer sell |

None of those was built. On the three measured traces, no load is shed over twice.

**The statement says so.** It counts the sheddings in each load's report, and gives the shares of those with three as `stayed_off_w`. In five plays of four falls, at the most that may be sold, that was 38 to 42 kW, beside an excess of 44 to 46 kW
(`virtual.TestAStatementAccountsForThePayThatHeatersLoseByStayingOff`). A report that has kept only its mean shows no sheddings, and the statement then says that its power is estimated.

## The two limits cannot both hold for the whole fleet

In ten seconds the line itself falls by 37% on the British trace and by 45% on the Nordic one. Anything within 5% of it falls by
at least 35%, and the limit is 25%. We follow the line, and apply the limit to switched load, which is what rebounds:

| | switched load | with the batteries |
|---|---|---|
| fastest return while on the line, 10 s mean | 2.4% a second | 4.4% a second |

The first figure depends on switched loads being about half of the share. Nothing in the device enforces it: on the test's
made-up recovery of 12.5 mHz a second, four of eight other seeds pass 2.5%, by up to 0.3.

## Restoring takes 45 s, not 40

After a release, load that is still off comes back after a delay. It was then drawn by the device, and is now [named by its plan](restoring.md). We first meant all load to be back within 40 s, which is 2.5% a second
for exactly the contract. But plans in force may be 105% of it, and 105 / 40 is 2.6. With 45 s it is 2.33, which also
leaves room for the luck of the draw. Only an owner's limit or a dead sensor skips the draw. So at first did a device that could not hold its share
again, [which a thief could bring about](restoring.md#a-thief-who-wants-the-fleet-to-let-go-at-once).
