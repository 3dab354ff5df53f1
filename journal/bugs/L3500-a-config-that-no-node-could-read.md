# L3500: adding regions committed a config that no node could read

- **Status.** Mended.
- **Who found it.** A tester of the limits, on real processes.

## How it showed

With 772 blocks booked, `region add` made 519 regions. Both are within the stated limits. No change came into force again, not even a stand-down. A node that restarted exited on its own snapshot, and new backups did not restore.

## Cause

The decoder of a schedule refused over 400,000 blocks times regions, as "more than any fleet has". The stated limits allow 772,000, and nothing that wrote a schedule knew of the decoder's figure.

## Fix

There is one bound, `checkSize`, and it is the product of the two stated limits. `Schedule.Check` and the decoder both call it. We read the other decoders of the fleet group's state, and none has a bound of its own on a count.

A cluster that is already stuck must be read by the bridge, which is the release's own code. So the bridges of formats 3 and 4 read the larger schedule too.
They still refuse an *entry* that carries one, as the release does, since the two run side by side until the commit and must decide alike.

## Tests

`TestWhatIsCommittedUpToTheLimitsTogetherIsReadBack` grows a state to both limits, in both orders. `scripts/upgrade stuck` has the real release get stuck, and then carries on from its folders and from its backup.

## Cost

A schedule at both limits takes about twice the memory that the old bound allowed. The schedule's size in bytes, with prices, still has no bound (L3504).
