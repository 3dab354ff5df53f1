# K52, D3810, D3811, K3021: stores that only grow, or shrink too soon

- **Status.** Open
- **Found by** reviews of the code. D3810 and K3021 are from reading alone.
- **Symptom.** These take years of plain use.
  - K52: at 20 events a day the store of events is full after five or six years, and the meter's posts are then refused.
  - D3810: nothing prunes `Entries` or `Ended` in `sales.Ledger`, so hourly bids grow the fleet group's state for good.
  - D3811: `armed` keeps 25 months by counting revisions, and not half hours. So each correction shortens the record.
  - K3021: the feed serves its last million items, and deletes none.
- **Cause.** Each store was given a bound, or none, without a place for what is old.
- **Proposed fix.** Archive old events and sales with the exports, bound availability by time, and prune the feed.
- **Test.** Marked as expected to fail: `fleet.TestTheMeterCanPostHoweverOldTheBooksAre` (K52), `armed.TestCorrectionsDoNotShortenTheRecord` (D3811). None shows D3810 or K3021 yet.
