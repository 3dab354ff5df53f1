# What line 15 demands, and line 111

The reader wrote none of the product's changes.

## The problem

At 9d69552d `hurried` broke line 15 in every run ([C22](../bugs/C22-growth-waits-for-responses.md)), and `heal` in about one seed of four ([C7](../bugs/C7-loan-grew-as-a-cut-healed.md)).
In both, other regions' responses hold room that no server can take back. So does the line demand more than the specification promises? That says two things.

1. Each connected region can deliver 97% of its share, less one rating. The **only** times left out are a dip and the target wait, a cut and 30 s, and a lease after a loss of power.
2. After a change of contract, a region's old responses may be over its new limit, up to its old one. Other regions may fall short only by that excess, until a lease after it ends.

## `heal`: the line stands

A loan is no change of contract, so the second rule does not reach it, and the first gives 30 s. The list notes that the manual makes an exemption here. But the frozen list says that such a note weakens no promise.
That the shortfall [cannot always be avoided](../bugs/C7-loan-grew-as-a-cut-healed.md#why-the-rest-cannot-be-mended) is a reason to ask the customer for another promise, and none for the check to assume one.

## `hurried`: the line stands

| the excess is | for | against |
|---|---|---|
| **in watts,** so a swap has none | The checker of 7561ec7a counted so, and tested it (`TestAChangeOfProductAloneExcusesNoShortfall`). The specification has since restated five lines, and 15 is not among them. It lets only *other* regions fall short, and in a swap each holds old responses | A swap in a dip that outlasts the lease can leave no way to keep both this line and line 12 |
| for each product | Promise 5 gives a region a limit for each product, and one that has left a product has a limit of nothing in it | After any dip in a swap, the excess is a whole share. Both regions could then have next to no reserve for over a lease. By reasoning, that would have passed [C291](../bugs/C291-a-swap-in-a-dip-loses-the-reserve.md), at 37%, which could be mended |

The words can bear either. We began by favouring the second, until we worked out what it would have passed. We kept the first. Only the customer can choose the looser.

With seed 608423434 at 9d69552d, the south was short from the end of the change's lease to the end of the block, for 11.9 s, and fell to 92.0%.
The east's loads were giving 99 kW. Even if all were static, that left the south room for 95.1%. That too is short, but by far less.

## Where it demanded less

| | now |
|---|---|
| It only repeated the verdict of `prearm sim check`, so a change to that would have changed the line in silence. It had no forgery | The second checker has its own rule, `reserve`, with 28 forgeries on both sides of each limit. Both checkers must pass |
| That checker leaves out 3 s after a release, or 4 s in any run that kills a node. The specification's target for five nodes is 2.5 s, or 3.5 s with a node lost at the peak | `reserve` goes by the specification |
| After a change of contract, the line was not judged if another promise was broken | `reserve` always is |

The two checkers share no code, and both find 92.0% in the run above. In `heal`, with seed 913721328, they find 49.2% and 49.3%, and the north is short for 10.4 s.

**Still not judged:** `outage`, `givenup` and `standby`, in which a majority is away for over a lease or disks are lost, and `meter`, with its stuck sensors.

## Line 111: a revocation may end a move

The check wanted a device that was revoked in mid-move to arrive all the same. The specification promises no such thing. A revoked device has no share and gets no more records, and line 40 says that it is turned away for good.

| option | verdict |
|---|---|
| Keep the rule | It fails a run in which no answer of the API was wrong |
| Never revoke a moving device | That changes the workload, and gives up a race worth playing |
| Stop judging where revoked devices are | It would pass a move that was lost, if the device was revoked later |
| **Such a move takes effect before it leaves the list of moves, or never** | Chosen |

The revocation must have been asked for before the move was seen to be over, and not confirmed before it began. The device may not be shown live afterwards, and all nodes must give it one region for good.
Of 14 made-up records, the ten that break one of those rules still fail.

At 60aa2047 `prearm device move` counted whatever had left the list of moves as moved. It said so of such a device too, in three tries of three.
