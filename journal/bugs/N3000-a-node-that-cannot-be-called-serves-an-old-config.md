# N3000, R4006, R4007: a node that could not be called served its old config as current

- **Status.** Mended.
- **Who found it.** A tester of the core (N3000), and a tester of its leads (R4006, R4007), on real processes.

## How it showed

One node of six had its inbound mesh port blocked, as by a wrong firewall rule. A region was then added. That node settled 30 records of 40 with no shard lacking, and a sound node closed the statement.
It served a revoked token, denied enrolled devices, wrote a backup with no such region (R4006), and left the region out of `pay`, `capacity` and `telemetry` (R4007). Cut off both ways, it rightly answered 503.

## Cause

Each node calls over a connection of its own, and configs were only ever offered, so they came on the *peer's* connection. A node with no word from the leader served a read if few peers were out of reach or had said that they were ahead.
But "within reach" was judged on the node's own connection. It took the silence of a peer that had no way in for "I have nothing newer". The backup had a second copy of that reasoning.

## Fix

- **Only an answer is evidence.** `Node.newerMayBeInForce` asks the members what they hold, after the request came. The API and the backup both go by it, and `View.NewerMayBeInForce` no longer reads what peers once said.
- **Such a node fetches the config.** Every 200 ms it asks the peers whose own calls have stopped coming in. A fetched config needs the same three signatures as an offered one. So the reads that need no quorum are right too.
- **The fleet group refuses a revision** that has neither read a shard nor lists it as lacking, whichever node made it.

The proposed fix was to answer 503 once the leader has named a newer edition. We did not take it. It leaves the node wrong whenever the fleet group has no leader, and does nothing for capacity and telemetry.
It would also stop backups while seats dispute a change that never comes into force, which is when one is needed most.

## Tests

`TestANodeThatCannotBeCalledServesNoOldConfig`, `TestANodeThatCannotBeCalledSettlesEveryShard`, `TestARevisionMustAccountForEveryShard` and `TestANodeAwaitsEveryMemberThatMayBeAhead`. The virtual network has a new fault for them, `Deafen`.

## Cost

With no leader in the fleet group, a read that needs a quorum makes one more round of small calls. A sound cluster sends nothing more. The reads that need no quorum can be one ping old on such a node.
A node that cannot be called, and has no seat that lags, still passes `/readyz`, since its answers are now right. `restore` does not check the config of a backup that the release wrote in that state.
