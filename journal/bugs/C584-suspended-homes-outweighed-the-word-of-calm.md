# C584: suspended homes outweighed the word of calm

Fixed. A tester of [C409](C409-suspended-homes-were-called-cut-off.md)'s fix suspended all 700 homes of one region, and cut off one of two others, of 200 each. Its share was never handed over, and the fleet kept 54% of its contract. Before that fix it had 97%.

A cut-off shard believes others only if they have over a quarter of the homes that are heard. Suspended homes had become heard, but could not vote. In the same way, a few voters among them spoke with the weight of all.
A shard now weighs no more than its homes that are not suspended. Taking the suspended from those present would have been wrong, since they may be offline.

The cost is that the word of calm must come from a tenth of all enrolled homes, without counting suspended ones. The test is `TestWhoseWordOfCalmIsTaken`.
