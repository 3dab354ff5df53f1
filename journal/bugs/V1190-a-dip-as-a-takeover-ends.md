# V1190: a region is short after a dip that begins as its takeover ends

Open. It is [C7](C7-loan-grew-as-a-cut-healed.md) with a takeover in place of a cut, and that page's proof applies.

- **Found by** `TestSiteSchedules/33`, at 837baba6.
- **Symptom.** The south's and the west's shards came back from a partition of 30 s, and a dip began 1 s later. Five seconds after the release the west had 17 kW of its 50. That was reported.
- **Cause.** The north and the east had each taken over 35 kW, and their homes responded under those plans. No server can end a response, so the loans came back only as those loads were restored.
- **Tried.** Nothing new. C7's page has the faster recalls that failed. The checker allows for borrowers' responses after a cut of homes, and not after a takeover. We left it so.
- **Test.** `virtual.TestARegionIsWholeSoonAfterADipThatBeganAsItsTakeoverEnded` is marked, and shows it under orders 1 to 4.

`TestSiteSchedules/5100020` is another case, under order 1. At c7b063a7 the east was 3,651 W short from 92.34 to 92.53 s, while takers still held over 11 kW of its share. It is not kept, since it also shows [V1672](V1672-a-shard-in-the-minority-cuts-before-it-renews.md), which this mark must not cover.
