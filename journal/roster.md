# Searching and editing the roster

**Today** each shard scans its own roster for a search, and the API joins the answers. Tags, ratings and forgetting are one kind of order.

## Searching
The roster could be read only in order, or by a whole name. `device list --enrolled-since` fetched every device and filtered them itself, which took 59 s at 2.4 million.

An index was not built. A state or a cause changes with any check-in, so keeping one would cost the storm. Each shard makes one pass instead, counts its matches, and lists only those that the page needs.
A page that spans shards takes a second round. A shard that the page does not need may be away, and the counts then say so.

[The console's page](console.md#what-it-costs) has the times: 0.14 to 0.65 s at a million homes. The newest devices took 0.19 s there; 2.4 million was not tried.

A reason for offering nothing costs three bytes, and only in a request that offers nothing. A request with a report carries no status. The program's name goes with a nonce, and with every 64th request, so that a restored shard learns it again.

## Rerating
Our first thought was to overwrite the rating. That is wrong in both directions.

- **Down:** a shard cuts whatever a home says to its rating. A plan in force would then look as if it had never been granted, and a report from before would lose energy.
  So a lower rating only caps the offer, and the home is still believed up to the highest that it has had. An on/off load that draws more than the cap offers nothing, since it cannot shed a part.
- **Up:** settlement bounds a record by the rating, so an old revision of a liar's record would grow. The shard keeps each raise with its log index, and an extract has the ratings as of its own index.
  A *new* revision of an older event does use the new rating. That changes only a record whose reports overlap, or whose baseline or way back was over the old rating.

A raise can never be taken back, and margins go by the largest rating. So it needs the authority.

## Forgetting
It erases the name, the tags and the program's name, and no digest of a statement covers those. The public key stays, since the revocation that a home may fetch years later is checked against it.
The audit log is a hash chain, so the names in it stay. New entries about tags and ratings name only ids, and recorded alarms name no home.
