# The checker blamed liars for every battery at the foot of the droop line

- **Status.** The check was wrong, and is replaced. What liars really added to it was [C101](C101-liars-send-batteries-to-the-foot.md), which is fixed.
- **Found by.** CI at 46d38d0, in harsh schedule 9700021 under order 3. It failed under 3 orders of 50.
- **Symptom.** `contained`: 27 kW were reported in the south, whose honest homes had acknowledged 53 kW, and whose liars were rated at 16 kW.
- **Cause.** 25,465 W of those plans were batteries' steps at 49.5 Hz, which is all of the gap. Six honest loads were still off under static responses.
  Since [C73](C73-plans-at-the-foot-count-in-full.md) the report leaves such batteries out, as `docs/api.md` says. The checker had not followed, and demanded the very figure that C73 calls false.
  With no liar at all, 260 batteries that turn to droop as a dip begins are reported at 52 to 69% of their share. So any liar, however harmless, failed the check there.
- **Fix.** The checker knows a battery at the foot.
  - `capacity` never counts it. That is stricter: the old check passed C73.
  - `contained` does not demand it in the report while honest static loads are off under droop, or were within a lease. At any other time it does, and it always demands every other plan.
- **Tests.** `virtual.TestLiarsAreNotBlamedForAllBatteriesThatWaitAtTheFoot` fails with the old check. Five doctored histories must fail the new one: batteries that wait for over a lease after the loads, or beside responses on the line;
  heaters at the foot that are left out; other homes that are left out meanwhile; and waiting batteries that are reported.
- **Run again.** The history of order 3, as it was kept, passes the new check. The schedule then passed under 86 orders of 86.
- **Cost.** In that time `contained` cannot see how many batteries the liars send to the foot. The old check could not tell them from the rest, but it failed. C101's test plays a run twice, with liars and without, but may measure timing instead.
- **What failed.** Nothing else was tried. To report those batteries would bring C73 back, and promise 5 keeps them off the line ([C21](C21-droop-beside-static-loads.md)).
- **Seen beside it.** A battery can stay at the foot after the loads are back; by reading, when the line has no room for its whole share. In order 3 one did, with 2.6 kW.
  In one of 30 changes with 120 honest homes, 98.2% was reported 70 s later, and 101% could be delivered. That is within promise 15, and `contained` counts such a battery as missing.

## The allowance is narrowed

A second reader found the new check [less strict than the old](checker.md#from-46d38d0-to-0070ea2), since one static load excused every battery. Another [has read this change](checker.md#c100s-narrowed-allowance).

- **Fix.** `contained` excuses only as many watts at the foot as honest homes' static loads take the room of (`check/foot.go`). Promise 5 is tight where their peak meets the line, so that is the region's limit times the part of their peak that is off.
  It looks back two check-in periods and 8 s, or a lease if that is less. The peak is counted anew after a dip, a cut, a loss of power, a slow fault of nodes or a change's lease, since the cluster may not have heard the earlier one.
- **What it found.** The looser check hid a real breach of promise 8: see [C101](C101-liars-send-batteries-to-the-foot.md). The narrowed one fails 35 of 40 plays of that scenario. Its test plays up to eight, and failed as expected 40 times of 40.
- **Tests.** Two more doctored histories must fail, and the looser check passed both: more batteries wait than the loads take the room of, with the whole peak and with a lower one. A third, with the lower peak, must pass.
  The history that must pass now ends its answers at 54 s, not 64 s: its later ones are what must now fail.
- **Run.** All passed:

  | what | plays |
  |---|---|
  | Harsh 9700021, with goroutines free | 80, of which 40 were kept histories that were judged again |
  | the 15 kept schedules with liars, under orders 1 to 3 | 45. One, Harsh 7200022 under order 1, was killed for lack of memory before it was judged, and was played again alone |
  | Slow 4100067 and 4100076, the other two with liars and a change to droop, free | 12 each |
  | drawn changes to droop near a dip, with `claim_quiet` or `stay_in_bounds` liars, leases of 12 and 24 s, and mostly a kill, an outage, a cut of some homes or a loss of power | 100. The first check would have failed a quarter |
  | `TestLiarsAreNotBlamedForAllBatteriesThatWaitAtTheFoot`, `TestOneHomeDoesNotHoldUpALargerDroopBlock` | 40 and 20 |

- **What is still excused.** The bound is the most that the loads can displace, and not what they did. While they are near their peak, or near the one counted anew, that is every battery, and one history cannot say how many the liars added.
  With the default lease the look back is 68 s, which is longer than loads take to come back, so there the change only ends the allowance sooner. No play with that lease and a change to droop was aimed at it.
- **Cost.** Until C101 was fixed, a newly drawn schedule with liars and a change to droop near a dip could fail `contained`, and rightly.
