# V11: homes that have lost power hold their shares for over a lease

Open, and promise 5 forbids a fix. [The check of shortfalls](V2-no-schedule-judged-a-shortfall.md) found it, in Forgetful/1 and 213, and in HandOver/1, 3 and 1021.

A region is promised 97% again one lease after its homes lose power. If half of them stay dark for longer, in or soon after a dip, it can be at 50% until they return, or until a response of theirs would have been restored.

Take a second run, in which the same homes lose only their network, at the same moment. The nodes get the same messages in both runs, so they grant the same plans. In the second those homes' responses run on, and plans that replaced them would pass 105%.
In calm the same holds until the last of their leases ends, so others can be planned only after that.

`TestARegionIsWholeALeaseAfterItsHomesLostPowerInADip` shows it. The checker demands that the shortfall be reported. It allows each dark home's share only while that home's lease, or a response under it, could last.
It does not ask whether the home had already told its shard that its load was back.
