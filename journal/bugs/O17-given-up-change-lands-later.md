# A change that the client had given up landed later

- **Status.** Fixed. A change that could undo another, and has no turn, gets 428 and changes nothing: see [orders](../orders.md). That ends what the earlier fixes, below, had left.
- **Found by** a tester of the clients and connectors.
- **Symptom.** The link to a node was cut for 40 s. The client sent each change to the next node, and made further ones. When the link healed the first copies arrived: exclusions were gone, new tokens were dead, and a suspension was lifted.
- **Cause.** Nothing told a node that the sender had given a request up.
- **Fix.** Before each change the client reads that node's monotonic clock, and sends a deadline by it, a little short of its own timeout. No two clocks need agree. Every route checks the deadline once it has the body, and again before a command goes to the fleet group.
  A redirected change gets a deadline from its new node.
- **Tests.** `apiserver.TestAChangeThatWasGivenUpDoesNotLandLater` failed before. `TestADeadlineIsByTheNodesOwnClock` has the header's cases.
- **Run again.** With real nodes behind the tester's relay, none of 24 changes is undone.
- **Cost.** One more round trip for each change, and two new headers. Behind a balancer, the two requests must reach the same node.
- **A test that changed.** The stolen node of `apiserver`'s tests now answers `GET /healthz`, so that the change still reaches it. What they assert is the same.
- **Attacked.** A tester of this fix ran the first case again on real nodes (none of 24 undone), and read every path of a change. Imports of the meter's trace had no deadline, as if they could undo nothing. But an erasure leaves a hole:
  on real nodes, the second part of a long `meter import` was held on a cut link, its event was erased, and it came back when the link healed. An import now has a deadline, and the same run leaves the event erased.
  `TestAnImportThatWasGivenUpDoesNotUndoAnErasure` failed before.

## The fence

The deadline only bounded the fault: after a broken connection or an interrupt the sender goes on before it has passed. Nor did the console, a live meter or the hop to the leader have one.

- **Fix.** A change names the *turn* that its sender had seen, which is a count in the fleet group's state (`fleet/fence.go`). The log refuses the change if the same token, or the authority, has touched the same thing since. A sender that is still waiting sends it again.
  The log judges, so it does not matter where the copy was held up. A suspension takes its turn on to the shard, which refuses an older one. The console now sends a deadline and a turn, and a live meter a turn.
- **Run again.** On real nodes, a tester of the nodes stalled the link from a node to the leader for 1.8 s, and a revocation that had been given up killed the next token of its name, 4 times in 4. With the fence it is 0 in 4.
- **What failed.** Asking the node before each of a live meter's posts, with a deadline or without. `TestTheContractCanBeChangedOnSlowDisks` then failed at 2 s in every run. A meter now keeps the last turn until it is refused, and that test passes.
  It is close to its limit: a round trip in the meter's posts was enough to tip it. With such syncs a change that a node must forward was seen to time out before this fix too.
- **Why not otherwise,** by reasoning. A request id stops a copy of a change that was sent again, but not one that was interrupted. To wait the deadline out stalls a change for 40 s whenever its node dies, and an interrupted command cannot wait.
  If every token's changes counted, a thief could keep its own token from being revoked.
- **Tests.** `TestAChangeOnABrokenConnectionDoesNotLandLater` was the expected failure, and passes unchanged. `TestAnInterruptedChangeDoesNotUndoOneThatChangedNothing`, `TestALiveMetersLatePostDoesNotUndoAnErasure`,
  `fleet.TestALateCommandIsRefusedOnlyIfItWouldUndoItsSenderOrTheAuthority` and `shard.TestALateOrderDoesNotLiftASuspension` fail with the checks taken out. `TestChangesOfOneThingAtOnceAllGetTheirTurn` holds that none starves.
- **Cost.** Changes of one thing by one token at once go in turn, each with up to 100 tries. An order to suspend that changes nothing now takes two log entries. Commands, entries and snapshots have new fields.
- **What it does not order.** A change that was given up, and never sent again, may take effect after *another* token's: until its deadline, or some seconds more if a link between nodes stalls. Its sender was told that it might.
- **Still open, and why no node can mend it.** Take a request with no turn and no deadline. In one history a script sends it, gives up, makes the opposite change, and a proxy then delivers it. In the other the script makes that change, and then sends the request.
  The nodes get the same bytes at the same times. The first must be refused and the second obeyed, so only the sender can tell them apart. To refuse both would shut out every plain `curl`. `TestALateChangeWithNoTurnUndoesNothing` was expected to fail.
- **The proof, checked** by a tester of the fence, by reading only. It holds: behind a proxy that ends TLS, even the age of the connection tells a node nothing. It shows that no node can tell the two apart. To refuse every change with no turn would be safe, and not to is a choice.
- **The fence, attacked.** On real nodes the stalled link to the leader undid 0 of 4. Each route that commits a command was read for what it marks. A cancellation that found no block marked nothing ([O66](O66-booking-landed-after-its-cancellation.md)),
  and the fence does not stop a repeat from undoing another token's change ([O65](O65-change-carried-out-twice.md)). Both were shown on real nodes.
