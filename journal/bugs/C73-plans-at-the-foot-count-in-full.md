# Plans at the foot of the droop line were reported in full

Fixed. [Products share only watts](../products-share-watts.md), so no plan waits at the foot, and the planner fills dents in the staircase. The rest of this page is from before that.

- **Background.** The fix of [C21](C21-droop-beside-static-loads.md) caused it. It was first mended only for batteries.
- **Found by.** A tester of that fix, on real processes.
- **Symptom.** With the default lease, static turned to droop 3 s before a dip of two minutes, and the region was cut off 10 s after the release. 41 s later it reported its whole share, and a dip to 49.55 Hz got 88% of that line. Without the first dip it got 99.7%.
  In virtual time it is 85 to 87%, and 77% if the share grew too. With no cut, a mixed fleet gave 87 to 89% at 49.65 Hz, up to 10 s after the last load was due back. In ad17c4c the first case reported 84% of the share, and gave all of that.
  With 8 real agents and 10 JavaScript devices, a lease of 12 s and a share that grew from 40 to 55 kW, 55.6 kW were reported. A dip to 49.52 Hz got 32.7 kW, where the line asks for 51.8 kW. At 49.45 Hz it got all.
- **Cause.** Under droop, `armed_w` and availability are the power at 49.5 Hz (`shard.Armed`), so promise 2 holds to the letter. But a plan at the foot gives nothing above that. Static loads stand in for it only at shallow levels, and only while they are off.
  It leaves the foot at a check-in, so in a cut it stays there for a lease.
- **Fix.** Capacity and availability leave out a battery's plan while it is at the foot (`Totals.Reported`). No battery is there at any other time.
- **Test.** `virtual.TestADipGetsTheLineThatIsReportedThoughPlansWaitAtTheFoot` fails without the fix.
- **Run again.** In virtual time both cases with a cut get 100% of what is reported. The mixed fleet gets 94 to 95%, and it got 94% when the plans had long left the foot.
  On real processes the first case reported 89% and gave 99.7% of that. The agents and JavaScript devices were reported at 32.1 kW, and gave 31.8 kW at 49.52 Hz. The nine kept schedules with droop and a change pass under order 1.
- **Cost.** A shortfall is shown, and availability is less, while batteries wait, though a dip to 49.5 Hz would get their power. We saw 87 to 97% of a share that did not grow.
- **What failed.** We counted no more than 105% of the line through the level above the foot. The two cases with a cut then got 95% of what was reported. But ordinary droop fleets of 15 to 100 homes were shown as short, down to 79%, since their largest loads stand there. A test of the API failed too. We did not keep it.
- **What is left.** Switched loads at the foot still count in full. A fleet of heaters alone gave 94% of the reported line in the first case, and 98% without the first dip, in one run each. In virtual time three seeds gave 90 to 96%. `virtual.TestADipGetsTheLineThatIsReportedThoughHeatersWaitAtTheFoot` was expected to fail. No control was played beside it.
- **Attacked,** by reading only. No harm was seen. The fix only lowers the last level of what is reported, and never under the level before it. No grant, loan or ceiling reads that figure.
  A device's own armed power still counts a battery at the foot, so the devices can add up to more than `armed_w`. The planner counts it too, and so does not fill the shortfall that is shown.
- **A test was replaced.** `TestALoanComesBackAsStaticResponsesEnd/droop` judged by `armed_w` whether a loan was back. Since this fix that figure is rightly under 90% now and then with no loan out: in 1 of 24 plays of its scenario.
  It now adds up the devices' own `armed_w`, which is what the region's was when the test was written. Its limit, times and scenario are the same.
- **An attempt for switched loads.** We noted each load that was put at the foot while static loads were coming back, and left out up to twice its watts, for the hole that it leaves in the staircase. The heaters' test then passed.
  But `contained` demands those loads in the report ([C100](C100-checker-counted-waiting-batteries.md)), so it would have to be loosened, and liars would have more to move ([C101](C101-liars-send-batteries-to-the-foot.md)). It is not in.
  With no first dip, two seeds of the heaters got 96.7% and 99.6% of the line: a staircase has dents at any time.
- **A second reader of that attempt** agrees that it should stay out, by reading alone.
  - It passes only by loosening a check that is not wrong. A doctored history that must fail at 69 kW reported was rewritten to fail at 33 kW.
  - The checker's allowance is wider than the fix. It takes twice the watts of any load that ever moved to the last step, even before the static loads, and the fix only those that moved beside them.
  - It gives liars more to move, against promise 8, and made the region's figure fall under 90% in 4 plays of 16 of the loan's test, where it was 1 of 24.
  - It gains a few points of a line that has dents of 3% at any time, and was never run on real processes.
