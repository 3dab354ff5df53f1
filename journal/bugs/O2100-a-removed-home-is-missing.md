# O2100: a removed home that was unplugged was `missing` in every statement

Fixed. Its authors knew of it. A tester saw it with 40 such homes among 323, beside 43 that were truly missing.

Nothing told the two kinds apart. So an operator would chase customers who had left, and once over half of the records were missing, no statement closed without `--accept-gap`.

The shard had only a flag, and a statement must come out the same whenever it is made again. So the roster now dates each removal and return, as it does a raise of a rating.
A device with no report is `removed` if it was surely out of service for the whole event. It keeps its row (promise 4), and is not counted in `records`, so the old counts still add up to that.

- A removal counts only from a lease after it. Until then the home may hold a share, and its report is owed.
- In a time that was forgotten it stays `missing`, since a return may have been forgotten too. A replayed removal counts from the replay.
- A home that has moved goes by the shard that it was in.
- Leaving the row out was simpler, but a removed home that is cut off can still answer on its fallback, and promise 4 gives each enrolled device a row.

The test is `TestNoReportIsExpectedOfAHomeThatWasOutOfService`.
