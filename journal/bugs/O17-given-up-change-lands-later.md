# A change that the client had given up landed later

- **Status.** Mended for a link that is cut. Open for a connection that is broken, and for callers that send no deadline.
- **Found by** a tester of the clients and connectors.
- **Symptom.** The link to a node was cut for 40 s. The client sent each change to the next node, and made further ones. When the link healed the first copies arrived: exclusions were gone, new tokens were dead, and a suspension was lifted.
- **Cause.** Nothing told a node that the sender had given a request up.
- **Fix.** Before each change the client reads that node's monotonic clock, and sends a deadline by it, a little short of its own timeout. No two clocks need agree. Every route checks the deadline once it has the body, and again before a command goes to the fleet group.
  A redirected change gets a deadline from its new node. A live meter's posts have none.
- **Tests.** `apiserver.TestAChangeThatWasGivenUpDoesNotLandLater` failed before. `TestADeadlineIsByTheNodesOwnClock` has the header's cases.
- **Run again.** With real nodes behind the tester's relay, none of 24 changes is undone.
- **Cost.** One more round trip for each change, and two new headers. Behind a balancer, the two requests must reach the same node.
- **A test that changed.** The stolen node of `apiserver`'s tests now answers `GET /healthz`, so that the change still reaches it. What they assert is the same.
- **Still open.** When a connection breaks, the client goes on to the next node at once, while the first copy's deadline runs. `TestAChangeOnABrokenConnectionDoesNotLandLater` shows that, and is expected to fail.
  The deadline was the attempt at it, and only bounds it. To wait the deadline out would stall a change for 40 s whenever its node dies, and was not tried; nor were request ids that the log remembers. The console sends no deadline.
  Nor does a node pass the deadline on to the leader. One trial, with each node cut off in turn, undid nothing there, but only the cancellation that follows the call prevents it.
- **Attacked.** A tester of this fix ran the first case again on real nodes (none of 24 undone), and read every path of a change. Imports of the meter's trace had no deadline, as if they could undo nothing. But an erasure leaves a hole:
  on real nodes, the second part of a long `meter import` was held on a cut link, its event was erased, and it came back when the link healed. An import now has a deadline, and the same run leaves the event erased.
  `TestAnImportThatWasGivenUpDoesNotUndoAnErasure` failed before. A live meter's posts still have none. *Read:* a command that is interrupted, and given again, is like a broken connection.
