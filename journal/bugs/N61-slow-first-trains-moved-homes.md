# N61: a new node's first measurements could move homes for good

- **Status.** Mended, as far as it was traced.
- **Found by** playing the long tests again and again. `TestHomesFollowAChangeOfSpeedAndThenStay` failed once: of five equal machines, one had 17.8% of the homes.
- **Cause.** A node makes its first eight measurements a second apart, just as its homes are joining. In 300 starts, up to four of the eight were over 10% low, and they were then kept for minutes. With six, the estimate is low, homes are moved, and the
  difference is too small to move them back. The failing play left no log and did not repeat, so that last step is inferred.
- **Fix.** The measurements go on each second until the eight that are kept agree within a tenth, or 24 have been made. In 120 starts, at most one low one was left after 20 s.
- **Test.** `probe.TestTrainsThatJoiningHomesSlowedAreSoonForgotten`, which fails without it. The test that showed it is unchanged.
- **Cost.** Up to 16 more trains when a node starts.
- **Attacked,** by reading, and its test was run five times. The early trains are bounded, and wait until a node has enough homes. No harm was seen. Nothing was played on real processes.
