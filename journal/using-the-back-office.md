# Using the back office

**The problem.** Only their authors had used [the customers' token](daily-work.md), [the feed](feed.md), a week's booking and the generated client.
A tester who wrote none of it used them together, as an aggregator would, from [the guide](../docs/guides/back-office.md).

## What was tried

Five real nodes and 320 simulated homes in two priced groups ran for 31 minutes, with a dip every four. The machine was crowded, so no time here is a benchmark.
The command and the TypeScript client followed the feed throughout. The build was changed at the restore, to one with most of the first three mends below.

| what | result |
|---|---|
| Enrolling with tags, moving, removing and returning, with a `customers` token | As the guide says. The token could not set the contract or forget a device |
| The ration | Two tokens together changed exactly 50 devices, and the next was refused |
| A stolen token's nine removals, returns and moves, undone as the fleet group's leader was killed | Each was counted, and those looked at were as before. A second run changed nothing |
| The feed, through that kill and a leader paused for 50 s in a dip | Both followers had the same 119 items as a fresh reading, in the same order. The client lost 40 s to the paused node |
| `device forget` | The feed had neither the name nor the tag. The audit log keeps the name, as its help says |
| A week of 1,344 priced rows | 2,119.90 EUR and 2,133.24 SEK, as a sum made apart from it. The same in UTF-16 with semicolons and decimal commas. The dry run booked nothing, and listed just the sales that differed |
| 70 variants of eight of those rows | 37 gave the same result, and 30 were refused with their cause. Three would book no prices: two had a warning, and the third a currency that had been spoilt on purpose |
| A restore that forgot seven minutes, two dips, two removals, a return and a move | All four changes were replayed. Both statements came back with the same counts and energy. A forgotten cursor was refused, and an older one met the `gap` |
| `pay`, over that restore and into a block with two prices | 52.45 EUR and 156.58 SEK, where the seconds that were not forgotten give 52.8 and 157.8 by hand. The rows of the earnings added up to the revenue exactly |
| A booking by the client, a move and the week again, with the fleet group's leader killed and a shard's paused in a dip | Each was done once. The client took 17 s. Both followers again had the same items as a fresh reading, 128 since the backup |
| 39 removed homes and 44 others, all unplugged | Four statements counted 44 as `missing`, and left 39 out of their records as `removed` |
| `pay` at the end, through a third price and a block with none | 156.08 EUR and 379.45 SEK. That is within 1.6% of what was sold in the time that was not forgotten, and the block was `unpriced` |

## What was wrong

- [O2100](bugs/O2100-a-removed-home-is-missing.md): a removed home was `missing`.
- [O2101](bugs/O2101-one-dead-shard-fails-every-homes-pay.md): one dead shard failed every home's earnings.
- [O2102](bugs/O2102-pay-does-not-say-why-hours-are-unpaid.md): `pay` did not say why hours were unpaid.
- [O2103](bugs/O2103-the-example-books-a-blank-as-zero.md): the example booked a blank as 0 MW.
- With a week booked, `contract set` printed a line for each of 674 blocks. Blocks that follow each other now share one.
- The guide said that a name may end in any text, but only some ASCII is taken. It did not say that a restore ends every follower, or that the feed's ids must be kept from the enrolment.

## What was not tried

- A dead shard on real processes: with five nodes each has a seat in every group. It was played with nine, in virtual time.
- A thief who enrols or retags, the ration of moves, and a theft that a restore forgets.
- A live meter, real agents, the console, a change of the clocks, and a month's end.

## What is left

- **The feed still deletes nothing.** Its entries share deposits with the audit log and the annals, which backups and new seats copy whole, so a bound needs a way to delete from the fleet group's history. That was too large a change for the time.
- After a restore, a move that had begun but not arrived made the home's records `region_unknown`, even in a dip four minutes before the move began. That errs towards doubt. The move had not arrived after 45 s, with a dip in that time, where others took 6 s. Why was not traced.
- A removal that a restore has replayed is the authority's, so `customer undo` cannot see that it was a thief's. The guide now says so.
- A home that a thief removed earns nothing for that time, and nothing gives it back.
