# B407, U401: a block gave its end to every sale with the same start

Fixed.

- **Found by** a tester of an aggregator's month, and by a tester of the console.
- **Symptom.** SE3 had four hours booked. One hour for SE4, with the same start, took three of them away. In the console, 08:00 to 09:00 took eleven hours from 08:00 to 20:00. Neither the preview nor the audit log said so.
- **Cause.** `Schedule.Book` replaced the block with the same start, and kept its shares but not its end. The preview walked only the new blocks, and the audit entry looked only for starts that had gone.
- **Fix.** Another region's sale is cut, and stays whole. A block may change or lengthen its own region's sale, but one that covers only a part of it is refused. `--overwrite` still replaces the whole block,
  and the preview and the audit entry then list the hours that go. A block's one `product` is refused if it would change the booked sale of a region that it gives no share. The design is under [B400](B400-a-row-pinned-other-regions-products.md).
- **What lost.** To lay the shorter block over the longer. Whoever had moved `to` in a shown file, to shorten a sale, would have gone on selling the rest. The two requests are the same, so neither is guessed.
- **A wrong guess.** At first a lengthened block stayed in two pieces, so that one cancellation would have left half of it. Pieces of one given block that come out alike are joined.
- **Test.** `cli.TestABookingChangesOnlyWhatItNames`, `cli.TestRandomBookingsSellWhatAPlainModelDoes`.
- **Cost.** To shorten a block takes `--overwrite`, or `replace_blocks`.

**Attacked** with `--overwrite` on a block that another region's had cut in pieces. Only the first piece was replaced: [B612](B612-a-block-in-pieces-is-not-shortened.md).
