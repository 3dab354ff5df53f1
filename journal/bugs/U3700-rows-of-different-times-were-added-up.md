# U3700, U3709, P3606, U3706: rows of results were booked for other times than they meant

- **Status.** Mended.
- **Who found it.** A tester who worked as an aggregator (U3700, U3709, U3706), and a reader of other projects' reports (P3606), on real processes.

## How it showed

| id | the file | what was booked |
|---|---|---|
| U3700 | priced quarter-hours that gave only their start | four times the megawatts, with exit 0 |
| U3709 | `date;hour;kvart`, or `date;hour;Q` | the four quarters as one hour, at their sum |
| P3606 | ENTSO-E's curve type A03, which leaves out each position that repeats the last | 4 kWh of 12 |
| U3706 | a short row that began last | the right sales, with a summary that ended too early |

## Cause

A row with no end was taken to last an hour, wherever it began. A column was ignored unless it was on a list of telling ones. Priced rows that overlapped were then added up.

## Fix

- A start that is not on the hour needs its `to` or its `resolution`. We did not infer the step from the other rows: a file has only the quarters that were won, so two of them may well be an hour apart.
- Two rows of one time may differ only in columns that are *known* to have no say: money, remarks, references, the bid and the auction. So a heading in any language is caught, once it matters. The list of telling headings still catches a lone row, and has gained the Nordic and German words.
- `curve_type` is read. Under A03 a position lasts until the next, or until its series ends.

## Tests

`TestRowsAddUpOnlyIfTheyAreSurelyOfOneTime` and `TestTheSummaryOfABookingEndsWithItsLastSale`.

## Cost

Two kinds of file that used to be booked are refused, each with its remedy: hours that begin off the hour with no end, and bids that are told apart by a column of an unknown name.
A lone quarter, numbered in a column whose heading we do not know, is still booked as its whole hour. The command lists that column as ignored.
