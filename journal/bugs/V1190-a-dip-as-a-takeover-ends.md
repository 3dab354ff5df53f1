# V1190: a region is short after a dip that begins as its takeover ends

Open. It is [C7](C7-loan-grew-as-a-cut-healed.md) with a takeover in place of a cut, and that page's proof applies.

- **Found by** `TestSiteSchedules/33`, at 837baba6.
- **Symptom.** The south's and the west's shards came back from a partition of 30 s, and a dip began 1 s later. Five seconds after the release the west had 17 kW of its 50. That was reported.
- **Cause.** The north and the east had each taken over 35 kW, and their homes responded under those plans. No server can end a response, so the loans came back only as those loads were restored.
- **Tried.** Nothing new. C7's page has the faster recalls that failed. The checker allows for borrowers' responses after a cut of homes, and not after a takeover. We left it so.
- **Test.** `virtual.TestARegionIsWholeSoonAfterADipThatBeganAsItsTakeoverEnded` is marked, and shows it under orders 1 to 4.

Two more cases had a part that nothing forced: [the takers repaid one lender before the other](../new-seeds.md#repaying-evenly). That is mended, and `TestSiteSchedules/5100020` passes and is kept.
In 6200003 the takers' responses still hold up to 3 kW too much of each share, for up to 2.5 s.
