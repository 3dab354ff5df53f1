# Pacing a storm by what is really there

**Today** a node paces a storm by the homes that are enrolled, and by costs that were measured with today's path. [Uneven machines](uneven-machines.md) has the design that this mends.

## The count of homes

The size that a cluster was founded for paced every storm. A pilot of 1,000 homes, founded for two million, waited 5.1 s.

Each node now adds up the shards' summaries once a second. But it cannot *divide* the homes by that count: two nodes with different news would send a home back and forth.
So the division goes by sizes in the fleet config, which change only when a move would shorten the storm by 8%. The pacing alone goes by the live count.

## Equal nodes got 6 to 22% of the homes

They had measured themselves among handshakes, at 65,000 to 154,000 packets a second. A node no longer measures then.

| option | |
|---|---|
| Take nodes within some factor of the median for equal | A factor that hides this noise also hides a machine of half the speed |
| **Take each node to be as near the median as the range of its own measurements allows** | Chosen. A steady difference counts however small it is, and noise does not |

On separate machines the seven costs ended within 18.5 to 22.1 µs. But while homes were still arming, two nodes were taken for 40 and 83 µs, and homes were moved four times.

## Better measurements made storms slower

`storm-field` went from 3.57 to 4.10 s, and its homes sent 4.5 packets each, not 3.8. We think that the false measurements had hidden a model that was too hopeful.
It allowed 19 µs of work and 4.2 packets for a home, so homes resent while their first copies still queued.

| | was | is | from |
|---|---|---|---|
| packets for a home | 4.2 | 6 | on separate machines, most of the bytes that a node sent went to other nodes |
| work for a home | 19 µs | 28 µs | `storm-field`'s CPU |
| work for a seat | none | 8 ms | a guess, from what a quarter of `busy` costs beyond that |

**The ideal had the same fault.** It told homes to resend after 300 ms. On a slow link they sent 14 packets each, and waited 7.2 to 8.6 s, which is no floor. `prearm sim ideal --resend` sets that time.
