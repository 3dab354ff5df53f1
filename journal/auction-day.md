# An auction day, and standing down

**Today** results are laid over the schedule on the server, row by row, and a stand-down is a list of regions beside it. [The guide](../docs/guides/sell.md#an-auction-day) has the commands.

## The problem

A trial as a user could not sell tomorrow. An earlier `contract book`, in [the shelved work](shelved-work.md), made whole blocks in the client, so a second file, for SE4, set SE3's sale to 0. And 500 MW was booked on a 3 MW fleet without a word.

## Choices

| question | lost | chosen |
|---|---|---|
| Where rows meet blocks | In the client: two operators' files could undo each other | In the API's retry loop, which cuts blocks at each row's edges. Four-hour and one-hour sales then mix |
| Two rows for one region and hour | Add them, as accepted bids are. A pasted copy would double the sale | Refuse |
| 0 MW of one product, in an hour sold for another | Last wins. FFR's results come after FCR-D's, and would undo them | Leave the sale |
| Times with no zone | UTC | The market's zone if one is set, and otherwise refuse |
| Overselling | A warning, which a nightly script never reads | The commands refuse without `--oversell`. The API takes it, since a contract is set before homes enrol |
| `disarm` | A contract of 0 MW. It would wait for every shard, just when one may be away, and the books would say that nothing was sold | A list that `Schedule.At` applies and the books ignore. A command of its own sets it: as an amendment it [went round the proposal](held-before-recorded.md#attacked) |

The hour before the clocks go forward ends at a time that never was, and files write it as 02:00 or as 03:00. The repeated hour is written as 02:00 to 02:00, or twice as 02:00 to 03:00. All four are read.

## Files as markets write them

We tried 129 variants of two files, as spreadsheets save them and people type them, and a few of our own. No variant was misread, but two of our own were.
A column `Direction` was ignored, so a row that said `Down` was sold upwards. And 0 MW of `nordic-fcr-d-down` zeroed an upward share. Rows of the other direction are left out and counted, so one file serves [both clusters](over-frequency.md).

Hours as ranges, dates with a month's name or a midnight, and dates that can be read only one way were refused, and are read. A row of totals, or a date as a serial number, is refused by name.
We do not guess what `FFR` means, since it lasts 30 s in Sweden and 30 minutes in Britain: `--read-as` says.
