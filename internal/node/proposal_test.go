package node_test

import (
	"testing"
	"time"

	"prearm/api/topology"
	"prearm/internal/core/fleet"
	"prearm/internal/node/fleetserver"
	"prearm/internal/sys/depth"
	"prearm/protocol/unit"
)

// Seats stand still for a proposal. One that a backup has is held until the contract is set again, which may be never.
func TestAProposalThatARestoreHoldsStopsNoSeat(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	onBench(t, func(b bench) {
		old := b.start("/first", "a b c d e f")
		id, _ := old[0].Host().Leader(topology.Fleet)
		leader := old[id-1]
		less := leader.FleetConfig().Schedule
		less.Standing.Shares = map[string]unit.Watts{"north": less.Standing.Shares["north"] / 2}
		b.must(leader.FleetServer().Do(b.Context(), fleetserver.Itself, fleet.Command{Change: &fleet.Propose{Schedule: less}}))
		nodes := b.restoredFrom(leader, old)
		_, authority := b.clientsOf("/third")
		b.must(authority.DrainNode(b.Context(), "e"))
		time.Sleep(45 * time.Second)
		if c := nodes[0].FleetConfig(); !c.ProposalInDoubt() || len(c.Topology.Held(nodes[4].Self().ID)) > 0 {
			b.Errorf("the proposal is %+v, and the drained node has the seats %v", c.Proposal, c.Topology.Held(nodes[4].Self().ID))
		}
	})
}
