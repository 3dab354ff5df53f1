# C412: a swap of two products that differ only in endurance doubled the longer

Fixed.

- **Found by** a tester of the reserve, on real nodes.
- **Symptom.** Two regions swapped `gb-static-ffr` (30 minutes) and `nordic-ffr` (30 s), while the first one's homes were cut off. The change was called finished within 4 s. Two minutes after a dip, 208 kW were being given of 100 kW sold.
- **Cause.** Ledgers and rollouts told products apart by the rules of their curves, and those two have the same. The endurance is in the plan, not in the curve, so no old plan was a leftover.
- **Fix.** In a shard, a curve's rules are marked with its product's endurance (`Product.GrantedRules`). All that keeps two products apart then keeps these apart too: ceilings, floors, leftovers, loans and swaps.

The mark is not sent, so the homes' protocol is as it was. But a request therefore does not say which product its response is of. The ledger finds that among the home's own curves, by the watts.
To make that sure, a new plan gives up a watt if it would look like another product's curve that the home still has (`Account.Distinct`).

| option | verdict |
|---|---|
| send the endurance with the rules | released agents could not read it |
| go by each plan's sustain time | a change of `sustain_s` would then be a change of product, and old and new droop plans could together pass the one line |
| one bit, set on all curves at a change | wrong when the product comes back while its responses run |
| **mark the curve, in the shard only** | chosen |

The first three were rejected by reading.

- **Tests.** `virtual.TestIncidents/long-for-short`, and `shard.TestALongResponseIsLeftOverUntilItEndsThoughItsHomeHasAShortPlan`.
  The checker had the same blindness. It now holds the responses that outlast a product to what is sold of longer ones, and a planted bug shows that.
- **Cost.** A curve takes 24 bytes and not 16, so an account takes 32 more. A shard's snapshot has each curve's endurance. A change between such products now takes as long as any other.
- **Limit.** A plan that a shard learns only from its home, after a restore, is taken for the present product's if it could be. So is one that was granted before an upgrade from format 2.

Attacked: on real processes, a swap in a cut and a dip, with the leader killed, then all nodes, then a disk wiped, kept every promise that the checker judges. The reserve was short meanwhile, as in any swap round a timed response.
