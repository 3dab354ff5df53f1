# Real agents through a restore, and the dips that were spaced out

The reader wrote none of the product's changes.

## The 412s hid a fault of the product

One `upkeep` had drawn 10,600 answers of 412. We played it again at 24a32279, and got 9,700, and then 26,000 of 503.

1. All changes of the contract are one subject, and the operators' stories share a token. So each change overtakes all that are open.
2. A try stayed open for 0.1 to 0.3 s, and read every shard's summary whether or not it needed one. About two changes a second got through, which is about what the stories ask for.
3. While a block of another product is booked, a cancellation needs a proposal first. It is then nearly always overtaken, so blocks and retries pile up.
4. **Every try was charged for listing every block in the audit log,** though a refused one lists nothing. After about 250 true changes, all five nodes refused every change of the contract for the last 75 s.

The operators were still trying when the trial ended, so the last reads were never made, and lines 47, 48, 49 and 51 failed. The workload was left as it is.
A refused try has been refunded since 8a5677c5. After that one run had 1,100 answers of 412, and another 18,000. A change that takes nothing has not read the shards since 8e73eb53, and that second run then had 228.

## The dips that were spaced out

`upkeep` first had five dips, 39 s apart. Line 109's rule failed there, and db3ec7e7 gave it four, 52 s apart. That was the wrong thing to change.

- **The rule was wrong.** It wanted every share ordered in full at 197 s. A swap's block can end at 145 s, and a change lasts for a lease of 60 s, and until earlier responses end. Once C291 was mended, the four dips failed it too, with 98.9% ordered.
  Since 65177988 a trial with a swap is held to it at 225 s. A forgery of one watt is caught.
- **The product was wrong too.** With close dips some load never comes back, so a region is short after the swap's one lease ([C22](../bugs/C22-growth-waits-for-responses.md)). Spacing them out hid that.

The first workload is back, as `hurried`. Its block lasts at least the lease, as a scenario's must. We could have excused its shortfall, as the checker does where old responses hold watts and not a product. We did not, since the reserve is truly short.

## The trial `rescue`

| option | verdict |
|---|---|
| Restore in the middle of a simulated run, and teach both checkers a test's signal | No. The simulator owns its nodes' folders, and both checkers would need a second truth |
| **Run six real agents, the real meter and emulated batteries, by the guides** | Chosen. It takes three minutes. Each battery says what it draws, which is the truth for its records |

The price is that six homes are no load, and that no fault strikes between the steps. It found no fault of the product. All 22 of its forgeries are caught.

**A wrong guess.** For line 135 we first lowered a home's rating just before a dip, and raised it afterwards. It was paid in full, which we took for a breach. But it had truly given that, under a plan from before.
A record is capped by the highest rating so far, and the API's page now says so. The trial's home is enrolled at 500 W, and gives more through a credential that its owner has edited.

## The restored cluster's slow reads

With 20 readers `upkeep` reads its restored cluster in 42 to 88 s, of the two minutes that it allows. In the slowest, each answer took 2 s for the first minute, and 0.1 s after that.
The backup is from a storm's peak, and a node reads slowly while homes are responding. So we think that it waited for their leases of 60 s to end. That was not confirmed.

## Still not played

- **126, a stolen node,** and that *homes* refuse what is unsigned (124). Both need a node that lies.
- Signing in (128), the first revision after half an hour (129), and a meter's restart with a wrong clock (138).
