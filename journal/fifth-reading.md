# A fifth reading

The reader wrote none of the product's changes. [Lines 15 and 111](promise-check/what-line-15-demands.md) of the promise check have their own page.

## What broke

Each was shown by a test.

| change | what we found | since |
|---|---|---|
| ef19767c, an heir copies the leaver's disk | **Saved reports were lost,** with one power cut and two wiped disks. An heir syncs the leaver's snapshot, and then its log. If it lost power in between, the census took its disk for a whole one, and elected a shorter log. An unbroken hand-over had the same fault before that commit | open |
| the same | A wiped heir that heard of the move's beginning before its pass was marked again, and hid a third lost disk | open |
| 591ccaf9, the checker excuses an unheard region's old loan | One cut-off node's answers excused the others' for ever. A node that had not been asked could also show a loan that had ended | mended at 3251c702 |
| 36ffcb4c, homes with unproved reports | An unproved copy of a saved report listed its home as neither saved nor paid, until the next dip | mended at 3f1f187e. It is line 139 |
| 0b70bb50, homes outvote a report | Two liars made one honest home's saved report `missing` | since 045b04f9 it takes five |
| `prearm device move` | It said that a device was moved, which had been revoked on the way and stayed | open |

**A wrong guess.** Our first test of the heir passed. It healed the network at its end, which delivered the dead leader's appends. It failed once those were dropped.

## What we read, and found sound

- **Checkers:** 3251c702, 2b5baae5, fa29a4af, the witness in 44cf2e5c, and the time that a change is given for an election. Under droop, `contained` lets one old step near the trigger excuse up to thirty times its watts.
- **The product:** the exports, pair keys and snapshots up to 60aa2047; the dates up to 5638e9bb; a0d13323, 27d98aed, 9eb2b54b, d1312364, b803e3d1 and 76394aa3; and the swaps up to 0e5a9457. We wrote no test against these.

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
