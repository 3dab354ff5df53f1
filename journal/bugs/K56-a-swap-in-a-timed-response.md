# K56: a region is short after a swap in a timed response

Open, and promise 5 forces it. It is reported.

- **Symptom.** Two regions of 100 kW swap `nordic-ffr` and `static`, 1.5 s into a dip, under a lease of 12 s. The south has 3 kW of its new product until 40.5 s, and then gains it as the north's responses end.
- **The proof.** The north's timed responses give 102 kW for 30 s, and no server can end them. That product's limit is 105 kW, so the south may have 3 kW of it. From 24 s, when the change's lease is over, valid plans must fit the new contract, so it may have no `static` either.
- **What a trace shows.** From 19 s to 88 s, in 15 samples, the south was ordered all that the north's leftovers left of the 100 kW. The checker finds no unforced shortfall.
- **Not forced.** The south's `static` plans ended at 19 s, and could have run to 23 s. The last seconds of a change's lease are kept free, so that no plan is too short to outlast the loss of a leader.
- **Test.** `virtual.TestRegionsKeepTheirReserveThroughASwapInATimedResponse` is marked, since it demands the whole 97%.
