# U400 and U406: the console sold 3 MW for `0,3`, and rounded what it previewed

Fixed. A tester of the console typed `0,3` for a region's megawatts, and 3 MW were sold. The preview could not always have told: it showed 1.004 MW as "1.00", a change from 0.01875 to 0.024 as "0.02 → 0.02", and a lease of 150 s as "3 min" (U406).

## The cause

An `<input type="number">` drops any key that the browser's language does not expect, and tells the page nothing. The contract's page used the same rounding as the live figures, where three digits are enough.

## The fix

All four number fields are text, read by one function, `numberField`. It takes a point or a comma, and works on the digits, so no float rounds a watt. It refuses anything else by name.
The contract's page shows what is sold to the watt, and a time in the largest unit that needs no rounding.

| `1,004` could be | why not |
|---|---|
| always a decimal | the console itself prints a thousand and four so |
| read by the browser's language | that is the bug: the language is often not the typist's |
| refused, with every other comma | most of the Nordic market types `0,3` |

So only the form that has two readings is refused: one to three digits that do not begin with 0, a comma, and three more.

The test is `TestTheConsoleChangesOnlyWhatWasMeant`, with real keys in Chromium. It cost the fields' little arrows, and up to four more digits in a table.
