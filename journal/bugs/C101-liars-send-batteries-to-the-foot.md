# Liars send more than their ratings to the foot of the droop line

Fixed. [Products share only watts](../products-share-watts.md), so a static watt displaces one watt of droop. The rest of this page is from before that.

- **Background.** Liars are a cause, in two ways, and five attempts failed: two below, two in [C172](C172-two-homes-keep-batteries-at-the-foot.md), and the one that follows. The fix of [C73](C73-plans-at-the-foot-count-in-full.md) caused it, and that bug was worse: it reported power that was not there.
- **What is known now.** The doubts further down are older, and hold only for the first test. 152 batteries turn to droop 1.5 s before a dip, with a lease of 12 s, and five liars are rated at 10% of the share.
  With `babble` or `invent_plan` they make the shard forget the static peak, and batteries leave the line. With `keep_holding` they keep batteries at the foot after the honest loads are back, which is C172.
- **The last attempt** helps, but is no cure, and is not in. The shard remembered the highest peak and the least load off since the last dip, for up to 45 s. A plan could be kept by those, but not raised.
  Each play was judged by a `contained` that excuses only the batteries that honest loads take the room of.

  | liars | least reported, without it | plays that failed | least reported, with it | plays that failed |
  |---|---|---|---|---|
  | `babble` | 7 to 36% | 12 of 12 | 42 to 69% | 0 of 12 |
  | `invent_plan` | 3 to 46% | 8 of 12 | 35 to 64% | 2 of 12 |
  | `keep_holding` | not played again | 2 of 4, in C172 | 40 to 51% | 2 of 4 |
  | `babble`, in drawn schedules, most with a second dip or a cut of some homes | not noted | 15 of 50 | not noted | 11 of 50 |

  Eight more runs of up to eight plays with `babble` failed three times, at 54 to 56 s, with 24 to 27 kW less reported than honest homes had acknowledged. That was not traced.
  Promise 5 held in those 50 drawn schedules, in 50 more with no liars, and in the ten kept schedules with droop and a change, under order 1.
  It was left out because promise 8 still breaks, it rests promise 5 on a longer memory, it changes the shard's snapshot, and no one else had tried to break it.
- **Found by** the controls that were played for [C100](C100-checker-counted-waiting-batteries.md).
- **Symptom.** 1,000 batteries turn to droop as a dip begins, with a lease of 12 s. With no liars they are reported at 59 to 66% of their share at the least, in six runs.
  With liars rated at 6.3% of it they are reported at 41 to 49%, in six runs of three strategies. Promise 8 allows the liars their ratings. The report is whole again when the loads are back.
- **Suspected cause,** by reading. While static loads are off, promise 5 is tight at the one level where their peak meets the line. A watt of room at level 10 is three watts of line.
  So a home that changes that room by its rating, by claiming a response or by giving none, moves several ratings of batteries between the line and the foot, where they are not reported.
  A liar can do either just as an honest home does. Any report that is a straight line through that level has the same lever.
- **Test.** `virtual.TestLiarsSendNoMoreThanTheirRatingsToTheFoot` was expected to fail.
- **What failed.** A battery that does not fit on the line took the shallowest step that the static loads leave room for, in place of the foot, and was reported there.
  Where the step also had to fit under the present ceiling, nothing changed: 60% with no liars, and 41% with them. Without that condition it was 61% and 41%, and C73's test failed, with 92% of the reported line. Neither is in.
- **The test may measure timing, and not lies.** The report follows the peak of the static responses, which was 511 kW with no liars and 325 kW with them. The liars are rated at 60 kW.
  The dip comes while plans turn to droop at about 470 kW a second. With liars the shard had been turning them for 1.2 to 1.3 s by then, and without for 1.0 s. We did not find why. Each of these was played once:

  | change at | liars' ratings | least reported |
  |---|---|---|
  | 5 s | none | 59% |
  | 5 s | 0.7% | 48% |
  | 5 s | 6.3% | 44% |
  | 5 s | 18.8% | 45% |
  | 4.6 s | none | 44% |
  | 4.8 s | none | 48% |
  | 5.2 s | none | 71% |
  | 5.2 s | 6.3% | 56% |

  So the loss does not grow with the ratings, and honest homes alone show it if the change comes 0.2 to 0.4 s sooner. The lever that is described above is neither shown nor ruled out.
  The test is unchanged. One that judges the lever must give both plays the same static plans at the dip.
- **Read by another,** who played nothing. The test does not show the lever. Its liars follow `misdate_reports`: they file false reports, but leave their offers and what they say of responses as an honest home's.
  They also check in every second, which might be what moves the timing. The test compares one play of each kind, and honest plays alone differ by 7 points, which is more than these liars' ratings.
  So it shows that the report is lower with these liars, and not why. It could go on failing after a true fix. The README now says no more than that.
- **A lever is shown,** by the [stricter check](C100-checker-counted-waiting-batteries.md). 152 batteries turn to droop 1.5 s before a dip, and five liars are rated at 10% of the share.
  The least reported was 38 to 53% with no liars (8 plays), 39 to 50% with `stay_in_bounds`, 5 to 21% with `babble`, and 7 to 36% with `invent_plan` (4 plays each). It comes 20 to 40 s after the release, and batteries that were on the line leave it.
  `noteStaticPeak` forgets the peak whenever `Holding` less `Frozen` is 3 or less. A liar takes that count there and back, and the peak was seen to fall from 32.5 to 12.1 kW. No line then fits beside the loads that are still off.
  `virtual.TestLiarsDoNotTakeBatteriesOffTheLineAsTheLastLoadsComeBack` was expected to fail. Two attempts at it, and a second lever, are in [C172](C172-two-homes-keep-batteries-at-the-foot.md).
