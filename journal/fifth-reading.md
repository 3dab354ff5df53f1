# A fifth reading

The reader wrote none of the product's changes. [Lines 15 and 111](promise-check/what-line-15-demands.md) of the promise check have their own page.

## What broke

Each was shown by a test.

| change | what we found | since |
|---|---|---|
| ef19767c, an heir copies the leaver's disk | **Saved reports were lost,** with one power cut and two wiped disks. An heir syncs the leaver's snapshot, and then its log. If it lost power in between, the census took its disk for a whole one, and elected a shorter log. An unbroken hand-over had the same fault before that commit | mended at 0c0f189d |
| that fix | It held only while the move lasted, and a restart of the leaver ends that. The same reports were lost | mended at d8417e8a |
| ef19767c | A wiped heir that heard of the move's beginning before its pass was marked again, and hid a third lost disk | mended at 0c0f189d |
| 591ccaf9, the checker excuses an unheard region's old loan | One cut-off node's answers excused the others' for ever. A node that had not been asked could also show a loan that had ended | mended at 3251c702 |
| 36ffcb4c, homes with unproved reports | An unproved copy of a saved report listed its home as neither saved nor paid, until the next dip | mended at 3f1f187e. It is line 139 |
| 0b70bb50, homes outvote a report | Two liars made one honest home's saved report `missing` | since 045b04f9 it takes five |
| `prearm device move` | It said that a device was moved, which had been revoked on the way and stayed | mended at 06ac3bac |

**A wrong guess.** Our first test of the heir passed. It healed the network at its end, which delivered the dead leader's appends. It failed once those were dropped.

## What we read, and found sound

- **Checkers:** 3251c702, 2b5baae5, fa29a4af, e4bd1d05, bd335427, 76f2ee5c, and the witness in 44cf2e5c. Under droop, `contained` lets one old step near the trigger excuse up to thirty times its watts.
- **The product:** the exports, pair keys and snapshots up to 60aa2047; the dates up to 5638e9bb; a0d13323, 27d98aed, 9eb2b54b, d1312364, b803e3d1 and 76394aa3; and the swaps up to 0e5a9457. We wrote no test against these.

## Doubts about resends

These come from reading 42d3d825 to dd29639d, and no test has shown them.

- A renewal that a storm put off could make a sound home overdue, under a lease of 30 to 50 s. 622fb868 bounds it by the lease.
- A stolen node can make a home wait 16 s between resends, and `Envelope.ReturnTimeout` still allows 10 s for it to be heard.
- A gateway can keep a request for 30 s, and `Ledger.frozenInCalm` still allows 10. So a sound home could be taken to be responding falsely.

## The promise check itself

| | verdict |
|---|---|
| fcc54bea, whole shares at 225 s in `blocks` | Sound, since its change can last until 212 s. But if that read was never made, no share was demanded at all. That now fails |
| 62f51c67, `hurried` | Sound |
| 62f51c67, `rescue` | Sound, but coarser than its lines. It holds a record to about a fifth either way, and not to 2%, and looks at the batteries 2 s after a dip's command. In one run, each uncapped record was within 4% of what its battery gave until a second after the event |
| the forgery for line 131 | It was missed in one `grow`, as it picked a page that was not the whole list. Only whole lists are judged, which 47 of 69 were |

**A false alarm.** `meter`, with seed 9912 at 32c9bbfb, broke line 25 by the second checker alone. Three homes answered a dip while cut off, heard one reply, lost power under 20 ms later, and were off through a like dip.
That reply was on no disk, so their reports fit both dips, and `unplaced` is true. The project's checker lets a power cut lose the replies of the last 250 ms, and the second now does too.
With those power cuts put 260 ms later, the same history fails as before.

**Another.** `hurried`, with seed 9903 at 0e5a9457, broke line 127: 960 saved reports seemed not to be restored. Nobody had asked for them. Each node's readers took every twentieth device of its list.
An enrolment had been in doubt at the backup, and only one list had its two devices yet. The readers now go by id, and no rule has changed. A replay then found all 20,835 reports.

**Not settled.** `bridge`, with seed 9913 at 76f2ee5c, confirmed no change for 17 s at the switch, which breaks line 52. The fleet group's leader had converted its state only 16 s after its election. In an earlier run the whole switch took 8 s.
We were vetting the tree on the three cores that it shared with another trial, so it was probably starved. It was not played again.
