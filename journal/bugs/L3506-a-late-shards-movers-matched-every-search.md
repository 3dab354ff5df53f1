# L3506, S3953, S3955: a late shard's movers matched every search

- **Status.** Mended.
- **Who found it.** A tester of the limits (L3506) and a tester of the API (S3953, S3955), on real processes.

## How it showed

With a node paused for 4 s, removing one customer also removed every home that had ever moved into another shard. `device list --state removed` listed homes that were in service, and the guide's next step revokes that list for good.
Separately, a back office that polled a move could read the old region with no `moving_to` (S3955).

## Cause

A search has two rounds. The first asks each shard which of its guests match, and the second has the shard that enrolled them list them. If a shard missed the first round, all of its guests were taken to match, in the belief that the page would then fail.
When it answered the second, nothing failed. For S3955, a device's region came from the routes at the call's start, and `moving_to` from those at its end.

## Fix

A part that failed fails the answer. `matchingGuests` waits for as long as the request may, and returns the error. It asks only shards whose guests another shard of the search could list.
`sightingIn` takes both regions from one topology, and every route that describes a device goes through it.

We also thought of checking each listed device against the filter again. That would hide the wrong rows and leave the counts wrong, and is a second copy of the filter.

## Tests

`TestAListIsRightOrFailsHoweverLongAShardStalls` asks for ten kinds of list through stalls of 1 to 7 s, among them the customer's, which a removal acts on. `TestAMoveIsNeverReadAsNotMade` has S3955.
We also wrote a test of the removal itself, and dropped it: in virtual time it passed without the fix, and we did not find out why. The testers' removals on real processes now pass.

## Cost

While a shard that has taken in movers is down, a filtered search of the whole fleet fails from its first page. It used to fail only at the page that reached a mover. The unfiltered list, and a search of one other region, are as before.
