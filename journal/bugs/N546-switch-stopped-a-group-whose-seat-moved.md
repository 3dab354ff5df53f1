# N546: the switch of format stopped a group whose seat was moving, with two nodes down

Fixed.

- **Found** by a tester of the operator's tools, who began a drain just after the commit, and killed two other nodes.
- **Symptom.** Groups with three of their five seats had no leader until the two came back.
- **Cause.** At the switch each seat gets a pass, which spares it a census. The bridge gave none to a leaver, in case its heir had the seat. So the switch was a third fault.
- **Fix.** A leaver gets a pass unless its own topology says that the seat has passed. Until then it has given its heir nothing, and the bridge answers nobody once it has made the passes.
  The new program has forgotten the promise, so it gives its vote only after a new one, for which all four peers must still take it for the holder.
- **Not chosen.** Carrying the promise over. It names a run of the heir that the switch ends, so the seat would pass to an heir that needs a census.
- **Left.** If the switch falls between a seat's passing and its heir's taking over, the heir takes a census, as after any restart then. With two nodes down that waits until one is back, or both are declared stopped.
- **Tests.** `scripts/upgrade drain` shows the bug. `TestNodesSwitchAtAnyMomentOfAMove` checks that passes by this rule lose nothing.
- **Cost.** None.
- **Attacked,** by reading: the bridge stops its replicas before it reads the topology, so an heir's request either shows in that topology or is refused. A leaver with a pass is then as one that was paused.
  Two runs on real nodes cut all power soon after the switch, during a drain, and lost nothing.
