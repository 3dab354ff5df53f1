# The checker blamed liars for every battery at the foot of the droop line

- **Status.** The check was wrong, and is replaced. What liars really add to it is open, as [C101](C101-liars-send-batteries-to-the-foot.md).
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
