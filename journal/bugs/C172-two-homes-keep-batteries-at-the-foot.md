# C172: two homes that go on responding keep batteries at the foot

Fixed. [Products share only watts](../products-share-watts.md), so a static watt displaces one watt of droop. The rest of this page is from before that.

- **Background.** It was a second lever of [C101](C101-liars-send-batteries-to-the-foot.md), and broke promise 8. Nothing was reported that was not there.
- **Found by** a tester of the checker, in virtual time.
- **Symptom.** 152 batteries turn to droop 1.5 s before a dip, with a lease of 12 s. Five liars follow `keep_holding`, and are rated at 14,680 W. Over a lease after the last honest load was back, 118 kW of 146 were reported, and `contained` failed, in 2 plays of 4.
  In one play with `invent_plan`, beside the first attempt below, C101 had sent nearly all batteries to the foot, and only 13 kW were reported at 74 s. Those plays end at 80 s, so we did not see how long it lasts.
- **Cause,** from a trace of `keep_holding`. Two liars still claimed static responses, of 6,180 W together. No droop line covers a static watt. `planner.room` overlooks them only up to the largest rating, which promise 5 allows a region.
  With more, and too few for `loadsComingBack`, no battery has any room on the line, so the 21 kW that waited stayed where they were. By reading, that ends once the claims are taken to be false, and flattened.
- **Test.** `planner.TestTwoHomesThatKeepStaticResponsesKeepNoMoreThanTheirRatingsAtTheFoot` was expected to fail. Its control, with one such home, passes.
- **Why it is hard,** by arithmetic. A stuck sensor makes the same claim truly. Each watt of such responses beyond one rating then takes 30 ÷ n watts from the line, at the first level n at which the line passes that rating.
  So a line that keeps promise 5 is short by many times those watts. More batteries could return than do, but not all. That is the first of the attempts at the end of this page.
- **What failed.** Two attempts were made at the fall that comes before this, where liars make the shard forget the static peak. Both keep the peak while some load is not yet due back, and few homes are in a dip or overdue. Honest homes alone are reported at 38 to 53% at the least.

  | the peak is kept while | least reported with `babble` | with `invent_plan` |
  |---|---|---|
  | as now, 4 plays each | 5 to 21% | 7 to 36% |
  | at most 2% of the share is overdue, 3 plays each | 13 to 57% | 7 to 43% |
  | at most 10% is, 10 plays each | 20 to 52% | 27 to 45% |

  Liars defeated the first by becoming overdue. And in one of its plays the peak was never forgotten, yet 50 kW more went to the foot as the static load that was counted as still off rose by 8 kW. `contained` failed in one play of the second.
  So neither is a cure, and both rest promise 5 on a peak that is remembered for longer. Neither is in.
- **Three attempts at this lever itself.** Each was played in virtual time with the 152 batteries above and `keep_holding`, for 120 s, with four seeds and liars rated at 2 to 23% of the share. Promise 5 held in every play.

  | | plays in which `contained` failed |
  |---|---|
  | as it is | 5 of 16 |
  | the line gets the room that promise 5 leaves beside the claims: one rating, and what the responses themselves allow | 5 of 16 |
  | a battery that does not fit on the line takes the shallowest step that has room, and is reported there | 3 of 16, and 4 of 4 more with the two worst seeds |
  | that, and they go back a few at a time | 0 of 8, with the two worst seeds |

  The first gains too little, as the arithmetic says: 118 to 123 kW were still reported. The second fails later, as the claims end: only a static curve covers both a step and the line, so each battery must go back by way of the foot.
  The third passes the check, but by the report alone. A second dip, to 49.75 Hz at 76 s, was played four times with it and four without:

  | | reported | the dip got | of the reported line |
  |---|---|---|---|
  | as it is | 119 to 149 kW | 19.4 to 24.3 kW | 96 to 98% |
  | with the steps | 147 to 150 kW | 20.1 to 20.7 kW | **80 to 84%** |

  That gap is within the liars' ratings. But a shard cannot tell them from stuck or silent homes, so it would report a line that is not there with no liar at all. That is [C73](C73-plans-at-the-foot-count-in-full.md), which was worse than a shortfall that is shown.
  None is in, and none was played through the fault schedules.
