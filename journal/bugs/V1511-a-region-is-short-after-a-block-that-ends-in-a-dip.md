# V1511: a region is short after a block that ends in a dip

Open. No fix has been tried.

- **Found by** `TestBlockSchedules/2874700`, in an audit at 1a9a2174. It shows under orders 1 to 4.
- **Symptom.** Three of ten nodes were down as a block raised the north's share. A dip began in the block, and outlasted it. From 3 s after the release the south, whose share had not changed, was 2 to 8 kW further under 97% than running responses force. That lasted for 1 to 7 s.
- **Cause.** Not traced. The schedule has `cover_percent` 100, so it may be of [V1190](V1190-a-dip-as-a-takeover-ends.md)'s kind.
- **Test.** `virtual.TestARegionIsWholeAfterABlockThatEndsInADip` is marked.
