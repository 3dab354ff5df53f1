# P3605: a second auction's file silently replaced the first's sales

- **Status.** Mended.
- **Who found it.** A reader of other projects' reports, with the layout of Energinet's data set FcrNdDK2, on real processes.
- **How it showed.** Sweden and eastern Denmark buy each hour in two auctions. 4 and 3 kW were sold, and after the second file 1 and 0 kW were booked. The command did not mention the earlier sales.
- **Cause.** A row replaces what is booked for its region and time, and only `--dry-run` said what that was.
- **Fix.** A file that names its auction, and has only one, is refused if it would take away or change a booked sale. The refusal lists those, and asks for all the auctions in one file, where they add up.
  Any other booking now says what it has replaced. One function, `rebookings`, works that out for the dry run, the refusal and the booking, and for both kinds of product.
- **What we did not do.** Adding the second file's rows would double a file that is booked twice, since the cluster keeps no auction's name. Refusing every replacement would break the manual's way to correct a price or cancel a sale.
- **Test.** `TestOneAuctionsFileReplacesNoOthersSales`.
- **Cost.** To correct such a file, remove its column of auctions. A second auction's file that has no such column cannot be told from a correction: it still replaces the first, and says so.
