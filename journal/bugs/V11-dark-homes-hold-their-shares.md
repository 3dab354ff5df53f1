# V11: homes that have lost power hold their shares for over a lease

Open. [The new check of shortfalls](V2-no-schedule-judged-a-shortfall.md) found it, in Forgetful/1 and 213, and in HandOver/1, 3 and 1021.

A region is promised 97% again one lease after its homes lose power. If half of them stay dark for longer, in or soon after a dip, it can be at 50% until they return, or until a response of theirs would have been restored.
In calm it was a second late.

By reading, the ledger cannot tell a dark home from one that is cut off, and may be responding. Promise 5 makes it keep that room. But no response truly runs, and in HandOver/3 the frequency had been calm since before the power failed, so some of this could be mended.
No fix has been tried.

`TestARegionIsWholeALeaseAfterItsHomesLostPowerInADip` shows it. The checker bounds such a shortfall by the dark homes' shares and by that time, demands that it be reported, and counts it as unjudged.
