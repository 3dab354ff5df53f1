# N5003: tallies that are sent again after a theft earn nothing

- **Status.** Open
- **Found by** a tester of the core, on five real nodes, in 2 runs of 2. No thief was played: the homes held a tally back, as they would on its word.
- **Symptom.** Twenty homes have the same record. Ten earn 2.97 EUR, and ten 5.94.
- **Promise.** 9: after [the guide's steps](../../docs/guides/stolen-node.md) the books are true. And equal offers earn the same.
- **Steps.**
  1. Sell FCR-N at a price. Have 20 like batteries each make two tallies of 20 s.
  2. Ten do not send the first, as if a stolen node had called it saved. All save the second.
  3. Run `prearm cluster replace e --stolen`. Have all homes send both tallies again, as `Device.NoteDirectory` does.
  4. The records are now alike. Once 80 minutes have passed on the nodes' clocks, read the month's `earnings.csv`. If all send the first tally in step 2, each earns 4.49.
- **Cause.** A home is paid for each second once, by a mark that only rises (`quarters.paid`). The later tally moves it past the lost one, which then looks like a copy.
  After a restore `NoteEpoch` lets the mark leave a hole. A theft only renews the quotas, and a hole would have to be left before the theft is known.
- **Proposed fix.** Keep the last few holes that each home's mark has jumped, for as long as a home keeps its tallies, and let any tally fill them. Carry them in a mover's parcel. That replaces the rule for restores.
- **Test.** `shard.TestATallyThatAThiefThrewAwayIsPaidWhenItComesAgain`.
