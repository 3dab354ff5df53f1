# C850: a node sent homes back to gateways of which none was up

Fixed.

- **Found by** the developer who traced [C624](C624-a-cut-off-region-stays-over-a-block.md), in virtual time and then on nine real nodes.
- **Symptom.** Four nodes were cut off with a shard's majority, and with none of its five gateways. Under a lease of 12 s, the region was reported at next to nothing for the whole cut, and its homes' leases kept lapsing.
- **Cause.** A home searched until it found a node that could serve it. That node named the home's usual gateways, though it saw none of them. So the acknowledgement was lost, and the search began again.
- **Fix.** A node keeps a home if none of the home's gateways is up.
- **Test.** `virtual.TestACutOffShardKeepsItsHomesAndFollowsASmallerBlock` has 0 W armed without the fix.
- **Cost.** A node that has just started keeps such visitors until it has seen its peers for some seconds.
- **Attacked** by reading only. Nothing was found.
