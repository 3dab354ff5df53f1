# V1511: a region is short after a block that ends in a dip

Open. It is [V1190](V1190-a-dip-as-a-takeover-ends.md), and [C7](C7-loan-grew-as-a-cut-healed.md)'s proof applies.

- **Found by** `TestBlockSchedules/2874700`, in an audit at 1a9a2174. It shows under most orders of goroutines.
- **Symptom.** Three of ten nodes were down as a block raised the north's share. A dip began in the block, and outlasted it. From 3 s after the release the south, whose share had not changed, was 2 to 8 kW further under 97% than running responses force. That lasted for 1 to 7 s.
- **Cause.** The block had no part in it. The dead nodes took the south's majority, so the north took over 25 kW of its share, and responded with them. The south was back at 69 s, and got that room only as the north's loads were restored: 19 kW were still lent at 80 s, and 6 kW at 83 s.
- **Test.** The schedule is kept, and marked.
