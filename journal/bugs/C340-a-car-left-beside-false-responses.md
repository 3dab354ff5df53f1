# C340: a car left a region that false responses already kept short

- **Status.** Open. Its cause is [C171](C171-two-stuck-sensors-left-a-region-short.md). No promise's check fails, and the shortfall is reported.
- **Found by** the audit at f2164a04, with goroutines running freely.
- **Symptom.** `TestForgetfulSchedules/142` ended with the north, of 50 kW, reported at 79.8%. The test demands 97% less one car: 82.3%.
  At a1a689d4 it fails under 6 of the orders 1 to 30: 9, 10, 11, 22, 24 and 28, with 77.8 to 81.2%. At 4ddd7c0a it fails under 4: 13, 17, 26 and 28.
- **Cause.** This is order 11. The last row is from a play that went on for 20 s more, with the sensors failing at the same times.

  | time | what happens | reported |
  |---|---|---|
  | 46 and 73 s | Two homes' sensors fail. They go on responding, with 1,552 and 3,680 W | |
  | 137 to 139 s | The shard finds both responses false. They stay in its ceiling of 52,500 W, and it fills all the rest | 47,268 W, or 94.5% |
  | 147.6 s | A car that holds 7,360 W withdraws its offer | 39,908 W, or 79.8% |
  | 148 s | The run ends | |
  | 149.8 s | Other homes have taken the car's share | 47,268 W |

  In all six orders the false responses leave 92.5 to 95.9%. The car withdraws 0.2 to 1.4 s before the end, and is replaced in 1.8 to 2.2 s. With no faulty sensors, all 30 orders pass.
  So C171 needs no responses as large as those on its page. Once they pass 8% of the share, the region has less than one rating to spare, and misses the demand whenever a load of that rating leaves.
- **The test is right.** Our first guess was that only the report was low, since the failed run could still deliver 97.6%. But the car's plan must go before its room can be filled. Under order 24 it had gone, and the region could deliver only 81.2%.
- **What failed.** A large home that withdraws keeps its plan for one more check-in while another gap is being filled (`waitsItsTurn` in the planner). Here that gap cannot be filled, so the wait gains nothing.
  We let it wait only if the ceiling had room. Order 24 then passed, and the other five failed with the same reported figures. That brings the fall forward, and leaves it as deep, so it was dropped.
- **Not tried.** The shard could move shares from its largest loads to batteries once it finds false responses. But its ceiling is full by then, so each such move would cause the same fall.
- **What a fix needs.** Either room from another region, or [an end to the false responses](../ending-responses.md). C171's page has an attempt at each, and why it was dropped.
  This case needs a smaller loan than that one: at most 2,232 W to reach 97%, which is 2.5% of the south's share. The south stood at 104.9%. We have not tried such a loan.
- **Test.** The schedule is not kept, since a kept one must pass. The audit still draws it. `TestASmallRegionRecoversBesideTwoFalseResponses` shows the cause, and is expected to fail.
