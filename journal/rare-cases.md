# Rare cases

These details were taken out of the manual [to shorten it](the-manual.md#the-guides-and-the-limits). They hold for release 0.3.0. Each section goes with the page that it names.

## Sell the reserve

See [the page](../docs/guides/sell.md).

- A timed product of 5 minutes or more that allows 5% over, such as `gb-static-ffr`, is armed to nearly 105%.
- A timed product's event stays open for its time, counted from when frequency was last under its trigger. That applies until one lease after the product was last sold, even if its region is stood down.
- Some homes give a timed response if frequency stops just short of the trigger. The event is then no longer, but their records have the whole response, so settle it once they have reported.
- In a change of product, no alarm is raised in the first minute if `armed_earlier_w` and the new product together cover the contract. A home that cannot serve the new one keeps the old until others can take its share, for at most a lease.
- A product of your own is also refused if its release is within 20 mHz of nominal, its line is full over 1.5 Hz under nominal, its step follows or eases, or its load must return at under 2.5% a second, or at any set rate while it follows.
- In an envelope that allows FCR-D, a deeper product's response still ends at its own release, and its next crossing is answered afresh, within the same event.
- A block that gives a region megawatts sells them as the product that the region has then, even if its standing product changes later. Its `products` are for those regions, and a single `product` is for every region but those in `except`.
- A block that overlaps another region's is booked beside it. `contract show` then lists both in pieces, and `contract cancel` takes one piece, for all its regions.
- A block that starts with one of the same region's changes or lengthens it. One that covers only a part, or runs into a different one, is refused. `--overwrite` replaces the whole block that was booked with the same start, for all its regions, even if it is now in pieces. To keep just the time of its first piece, give the other pieces too.
- A block with `lost: {SE3: [nordic-ffr]}` sells nothing in that region while it has one of those products. `contract show` lists rows of 0 MW so.
- The forecast keeps offers by the hour of UTC. In a zone that is 30 or 45 minutes off that, an hour counts at the lower of the two that it meets.
- A row with no `to` lasts one `resolution`. One that runs through a repeated hour from before it has both. A row of 0 MW with no product applies to any.
- `contract set` checks each sale that it makes larger or harder than what was sold for the same time. A longer lease is refused if it would leave the offers under a sale, since a battery may feed its house until its lease ends.
- For a longer sale than the present one, each home counts for what it says would last for 20 min, 31 min, 1 h or 4 h, whichever is next. One that does not say counts for the energy that it offers now, spread over the longer time.
- `prearm pay` looks for missed dips for 10 s at most, and then gives the `prearm strays` command that finishes the search. Homes have no `delivered_j` until every event is settled.
- The row with no device has a region's `held_wh` and `payable_wh` if the samples missed much of its month, and the energy of statements whose reports were lost, or exported before 0.2.0.
- The samples take about 2 kB a month for each home that holds power, and 1.5 kB for each that offers any, on each of its shard's nodes and in backups. They are deleted once the reports of 14 months later have been exported.
- Settling caches each home's energy under `earnings/` in one node's data folder, about 9 bytes an event. Backups leave those files out, and you may delete them: `pay --out` then works them out again. After a restore the nodes do that for the last two months, on half a core each. An export of an event of the last 14 months first stores those bytes for good.
- Telemetry adds 5 to 7 bytes to a check-in. `telemetry serve` finds new nodes by itself, but reads its profile when it restarts.
- In IEC 104, a product that is not being sold reads 0, and a continuous product's figure 3 is what the line asks of what is armed. The server is tested against Scapy's implementation.
- A prequalification test waits up to five minutes for the whole share to be armed. If the region sells another product than the programme's, the command warns, and plays all the same.
- A test is filed only if nobody stopped it, the region kept its share and product and covered for no other, and the homes that held the share followed its signal to the end. Homes with up to 2% of the share may be absent, and the report then says how much the log may lack.
- The authority also signs a test's start, its homes, and the largest share with which a home may answer (`--most-kw`). The command refuses to begin while a home holds more. A test is played once, and another region's must wait a minute after its planned end. A stolen node cannot make one, but can stop or delay one.
- Each agent states its sensor's lag as twice the time between measurements. The score takes the mean by share, with 1 s for a home that states none. On a folder that holds the tests, `--sensor-lag` only scores them again.
- In the test of energy, restoring is what homes say that they commanded, and the file has it as `NEM`. It has no columns for the charge or for fading. The last step lasts the least that the operators allow. They may ask to see it held for two hours, and no test is so long.
- In `hours.csv`, `estimated` says that a disowning may have taken off too much, or that the books lack a `cover_percent`.

## Use the console

See [the page](../docs/guides/console.md).

- Closing a dialog does not call back a change that you have confirmed. A line at the top says that it is still under way, and then how it ended.
- An alarm that lasts under 8 s may be left out of the list, or under 4 s if it is critical. An acknowledgement is refused if the alarm is worse than your page showed.
- Some notices, such as a replica that is catching up, become warnings after as long as their Prometheus rule waits.
- A search ignores the case of tags, so two that differ only in that are kept as one. An on/off load that draws more than its new rating is not used. A forgotten home's public key is kept.
- One person may sign in four times a minute. The cluster keeps 256 sessions: beyond that, whoever has most loses their oldest.

## Back up and restore

See [the page](../docs/guides/backup.md).

- `device enroll` and `settle` keep an earlier file as `backup` does. All three refuse to write onto an authority, an identity, a profile, a ticket, a copy of the audit log or a node's data.
- `--since` may name the file that you are replacing. The first backup after a restore or an accepted loss is always full.
- A restore from an `authority.json` that another restore wrote always counts as later than that one.
- The forgotten time runs from the backup until you set the contract, or until the restore if you set the same one. It also has a block that you book after its start, in the week after; a running block of the backup that you change or cancel; and the time between two restores, if you did not set the contract between them.
- With `--held`, records are capped no lower than the ratings in those credentials. Without it, a device counts as new until its first check-in shows that it had a plan. It then has a record in the events since the restore too.
- If you declare a product that answers shallower dips than the backup's envelope did, what the cluster took for calm becomes a hole in the trace. Import the recording again, with `--replace` if you gave that before.

## Deploy a cluster

See [the page](../docs/guides/deploy.md).

- A node that is short of cores or network slows its homes' resends by itself, and spreads their reports over up to 12 s.
- If the gateway's address is on a Linux TUN or TAP interface, the node resends replies that the interface drops, unless the drops go on for 30 s.

## Grow a fleet

See [the page](../docs/guides/grow.md).

- After a split, a shard with many loads far under their ratings may get less than its part. The shift pauses during a dip, a network outage or a change of contract.
- Tokens may enrol up to 100,000 devices for each shard that a region had a day ago. A region whose cluster file states `devices:` begins with a shard for each 50,000, and does not split until it has 100,000 for each.
- A home that is responding finishes before it moves, and one that is revoked before it has left stays in its old region. Lists show it there until it has arrived. Its lease lapses only if the fleet group, or either shard, loses its majority in the second of the move and for most of a lease. Each moved home adds 20 bytes to the fleet config.
- Fallbacks shrink two leases before a smaller block begins. If a credential has no `fallback_limit_w`, its fallback cannot grow beyond its first size until you enrol the device again.
- The next 1,000 shards' numbers are kept for those that a backup lacks. A move that the backup caught half done is finished by itself. A home whose share its region needs stays until shares can rise again.

## Run a back office

See [the page](../docs/guides/back-office.md).

- Keep tags for what many homes share: a tag that only one home has costs the cluster six times as much memory.
- A removed device raises no alarm if it is unplugged. One that never checks in again keeps its last fallback. The tokens' allowance comes back evenly through the day.

## Recover from a failed node

See [the page](../docs/guides/failures.md).

- Nodes that stop together leave their notes with different peers if they can. If such a peer goes down before the node is back, it is as if the node had lost power. A group may then wait for that peer, unless three of its five are up and have their notes.
- Each node checks its data at up to 4 MB a second: 10 minutes after it starts, and then with 6 hours between passes. Until a damaged log is refilled, its disk counts as lost, even across restarts.
- A shard that has a majority, but reaches under half of the nodes, asks the others not to take its share. If all answer, its reserve goes on without a gap. If not, plans for what those could take end with the lease, and under `droop` so do all those of heaters and chargers, for some seconds.
- A node that has restarted since a shard fell silent does not count among those that have not heard it. Booked blocks and `prearm arm` still take effect in the other regions, which get all but what the stopped shard has yet to give up.

## Recover from a stolen token or backup

See [the page](../docs/guides/stolen-token.md).

- Availability leaves out the largest share that each disowned device ever held, for all the time that it was enrolled. Each half hour that falls gets a new revision.
- Tokens get their daily allowance back within a day, or at once with `prearm token reset`.
- If a thief lengthened the lease, shares grow again only as those long plans are renewed or end.

## Upgrade a cluster

See [the page](../docs/guides/upgrade.md).

- Before the commit, a cluster in format 1 refuses `device revoke-list` and `contract declare`.

## Add and remove nodes

See [the page](../docs/guides/nodes.md).

- A moved node keeps its ports, and `prearm status` gives the notice `node_moved`. The JavaScript example follows no signposts.
- A moved node's certificate still names its old host. So if no node is left at its old address, put one's old host in the profile, as in `"server_name": "10.0.0.5"`, and give commands `--via` with its new address. A gateway or API address on another host than the mesh's, such as a load balancer's, is taken to have stayed.

## Export and delete old reports

See [the page](../docs/guides/retention.md).

- A dip that the meter missed holds up an export once three homes, and one in a thousand, have reported it within a minute or two. Half of the fleet is always enough. Fewer are taken for false trips.
- Undated reports count from the earliest time at which that many could coincide, and the command prints the whole period that they could belong to. Dips within two minutes of each other may be listed together.

## Settle events

See [the page](../docs/guides/settle.md).

- After a meter's clock is set, the stored readings keep to the wrong one until there have been 10 s without a dip, so a few more may be misdated.

## Recover from the loss of a majority

See [the page](../docs/guides/disaster.md).

- After an accepted loss the cluster skips 100 node ids, so that no later node gets a lost one's key.
- If the folders given to `prearm recover` are from both sides of an upgrade, and none has the statements' files that it stored, it refuses. Leave out the newer folders to keep those files, or add `--give-up-files` to keep the newer reports.
- If the fleet group lost nothing, the others go on without a shard that has been silent for a lease. They first give up, between them, all that its `cover_percent` let it borrow, and get that back when it returns.

## Pay the homes

See [the page](../docs/guides/earnings.md).

- One home's earnings need only the shards of its own group to answer. While another region is away, give the home's id, or add `--region`.
- If a price is in doubt, a file with several rows for one time is refused, where any other is booked with no prices.

## Alerts

See [the page](../docs/alerts.md).

- Around a block's start or end, a region that others will wait for gets leases as short as half the usual length, but never under four check-in periods or 5 s. With terms that tight, a change can be a few seconds late.
- `prearm cluster skip` also needs three replicas to say that they have not applied the entry, and no fleet config that came of it to be in force.
- `prearm status` gives a notice under 5 GB of free disk, which becomes a warning after five minutes, or at once under 1.1 GB. No device is enrolled that would leave a node under 0.54 GB.
- While the time is in doubt, blocks go by cluster time if that has run steadily since the meter confirmed it. If not, a region is armed for droop if either time has it. Reports still find their events, unless there is no live meter.

## The reserve

See [the page](../docs/reserve.md).

- A load that has been seen over its rating counts for 5% more. Where loads hold over 60% of a share, the plans leave room for them all to draw 5% more. In a shard with no batteries, a turn waits sooner than take the plans under 101%.
- On a line that follows, heaters take turns at a hundredth of the share, and hold more only where batteries cannot carry it.
- Shared batteries' parts go by reach, whatever the charge. Other homes count for half of their offers towards the 110% that is kept ready.
- The surplus that other regions plan in a hand-over is up to 104.9%, or 102.9% under `static` and `droop`.
- If the covers let over a fifth of the contract leave one region, half of its homes get leases that are one check-in period shorter. Its leases then end over two periods, which gives the others time.
- Where keeping 110% of an FCR-N sale free would leave dips nothing to spare, the power is for as little as 101%.
