# B5402, B5403: two series of results became one, and a total was added to its parts

- **Status.** Mended
- **Found by** a tester of the books, on real nodes.
- **Symptom.** Both exited 0.
  - B5402: two series of curve type A03 ended together, with 4 kW for four hours and 1 kW more for the last two. Those two hours were booked at 1 kW, and not 5. It was never released.
  - B5403: rows for the auctions `D-1 early`, `D-1 late` and `Total` had 4, 1 and 5 MW, and 10 MW was booked.
- **Cause.** A series was known by its end alone, so one's row ended the other's. And any two names in a column of auctions were taken for two sales.
- **Fix.** A series is known by its start and its end. A total beside an auction of the same time is refused, since nothing says which of them are to count.
- **Test.** `cli.TestRowsAddUpOnlyIfTheyAreSurelyOfOneTime`.
- **Cost.** A total is known only by its name, in English, German or a Nordic language. Four quarters that are numbered in a column `nr` are still taken for four bids of the hour.
