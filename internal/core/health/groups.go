package health

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"prearm/api"
	"prearm/api/topology"
	"prearm/protocol/unit"
)

// divergenceWarningTimeout is how long the warning stays up after a seat's state has differed from the majority's.
const divergenceWarningTimeout = 24 * time.Hour

// OfGroups warns of the nodes and their groups. It says nothing of homes, the contract or tokens.
func OfGroups(c *api.Cluster) []api.Warning {
	w := Warnings{}
	versions := map[string]bool{}
	for _, n := range c.Nodes {
		if n.Version != "" {
			versions[n.Version] = true
		}
		if n.MovedTo != nil {
			w.Add("node_moved", api.Notice, "", "If it is to stay there, stop it and use prearm cluster replace with its new addresses. Until then, homes that restart must first reach a node that has not moved.",
				"Node %s answers at %s, and not at %s.", n.Name, n.MovedTo.Mesh, n.Mesh)
			w.About(n.Name)
		}
		if n.Slow != "" {
			w.Add("node_slow", api.Degraded, "", "Mend that machine, or use prearm cluster replace. This ends within 17 minutes of the node's being well.",
				"Node %s has been far slower than the others in its %s. %s", n.Name, n.Slow, slowCost(n.Slow))
			w.About(n.Name)
		}
		if n.Reachable {
			continue
		}
		w.Add("node_unreachable", api.Degraded, "", "Start it or mend its network. If the machine is gone for good, use prearm cluster replace.",
			"Node %s does not answer.", n.Name)
		w.About(n.Name)
	}
	w.clocks(c)
	var leaderless, behind []int
	for _, g := range c.Groups {
		w.states(c, g)
		if g.Leader == nil {
			leaderless = append(leaderless, g.ID)
		} else if slices.ContainsFunc(g.Seats, func(s api.Seat) bool { return s.State == api.SeatInCensus || s.State == api.SeatCatchingUp }) {
			behind = append(behind, g.ID)
		}
	}
	switch {
	case len(leaderless) > 0:
		w.Add("no_leader", api.Critical, "", "Start the nodes that are down, and those that prearm status says are waited for. If one cannot start, see prearm cluster decide.",
			"Groups %v have no leader that this node can reach. They grant no plans and save no reports.", leaderless)
	case c.CanLose <= 0:
		w.Add("no_spare_node", api.Critical, "", "Bring a node back before stopping another.", "Losing one more node would stop a group.")
	}
	w.restarts(c)
	w.zones(c)
	w.upgrade(c)
	if len(behind) > 0 {
		w.Add("catching_up", api.Notice, "", "Stop no other node until it is over. If it lasts, prearm status says who waits for whom.",
			"Groups %v have a seat that has not caught up.", behind)
	}
	if slices.ContainsFunc(c.Groups, func(g api.Group) bool {
		return slices.ContainsFunc(g.Seats, func(s api.Seat) bool { return s.Node == int(topology.Nobody) })
	}) {
		w.Add("seats_moving", api.Notice, "", "Nothing, unless it lasts: then a new node is waiting to be started.", "Seats are moving between nodes.")
	}
	if len(versions) > 1 {
		w.Add("mixed_versions", api.Notice, "", "Finish the upgrade, one node at a time.", "The nodes run %d different versions.", len(versions))
	}
	return w.WorstFirst()
}

func slowCost(cause string) string {
	if cause == "disk" {
		return "Reports are saved on the others meanwhile, but would wait for it if two of them were lost."
	}
	return "They serve its homes, so storms take longer."
}

// hungAfter is how long an entry must have kept most of a group's seats at work before it is to blame, and not their machines.
const hungAfter = 30 * time.Second

// haltRemedy never advises a skip for an entry that may be merely slow.
func haltRemedy(g api.Group, index uint64) string {
	failed, hung := false, 0
	for _, seat := range g.Seats {
		if h := seat.Halt; h != nil && h.Running == 0 {
			failed = true
		} else if h != nil && h.Running.Duration() >= hungAfter {
			hung++
		}
	}
	if !failed && 2*hung <= len(g.Seats) {
		return "Wait, since those seats are still at work on it. If it lasts, give their machines more processor time, or restart them one at a time."
	}
	return fmt.Sprintf("If the group has a leader, upgrade or restart the halted nodes. If it has none, install a version "+
		"that can apply the entry, or leave it out with: prearm cluster skip %v %d", topology.GroupID(g.ID), index)
}

// states warns of the seats of one group that have halted or hung, or whose states differ.
func (w *Warnings) states(c *api.Cluster, g api.Group) {
	id := topology.GroupID(g.ID)
	name := func(seat api.Seat) string {
		return c.Nodes[slices.IndexFunc(c.Nodes, func(n api.Node) bool { return n.ID == seat.Node })].Name
	}
	var halt *api.Halt
	var halted []string
	var agreed, disputed uint64
	for _, seat := range g.Seats {
		agreed = max(agreed, seat.Agreed)
		disputed = max(disputed, seat.Disputed)
		if seat.Halt != nil {
			halted = append(halted, name(seat))
			if halt == nil || seat.Halt.Index > halt.Index {
				halt = seat.Halt
			}
		}
		if seat.Hung {
			severity := api.Degraded
			if seat.State == api.SeatLeading {
				severity = api.Critical
			}
			w.Add("seat_hung", severity, g.Region, "Restart that node. If it happens again, report a bug.",
				"On node %s, %v has hung while taking a snapshot, and applies nothing.", name(seat), id)
			w.About(id.String() + " on " + name(seat))
		}
		if d := seat.Divergence; d != nil && c.Time.Sub(d.Time) < divergenceWarningTimeout {
			w.Add("seat_diverged", api.Degraded, g.Region, "It is refilled by itself. Unless it was given up with --accept-loss, test that machine's memory and disk, and then restart the node; if other nodes do the same, report a bug.",
				"The state of %v on node %s differed from the majority's at entry %d, and was thrown away.", id, name(seat), d.Index)
			w.About(id.String() + " on " + name(seat))
		}
	}
	if halt != nil {
		severity := api.Degraded
		if g.Leader == nil {
			severity = api.Critical
		}
		w.Add("seat_halted", severity, g.Region, haltRemedy(g, halt.Index),
			"On nodes %v, %v cannot apply entry %d: %s.", halted, id, halt.Index, halt.Cause)
		w.About(id.String())
	}
	if disputed > agreed {
		w.Add("states_disputed", api.Critical, g.Region, "Start any node that is down, to break the tie. Otherwise see PrearmStatesDisputed in docs/alerts.md.",
			"The seats of %v differ at entry %d, and no three agree. Nothing has been thrown away, and its answers may be wrong.", id, disputed)
		w.About(id.String())
	}
}

func (w *Warnings) upgrade(c *api.Cluster) {
	upgraded := 0
	for _, n := range c.Nodes {
		if n.NewestFormat > c.Format {
			upgraded++
		}
	}
	switch {
	case upgraded == len(c.Nodes):
		w.Add("upgrade_uncommitted", api.Notice, "", "Run prearm cluster commit-upgrade once you trust the new version. Until then you can go back to the old one.",
			"Every node could run format %d, and the cluster is still in format %d.", c.CommonFormat(), c.Format)
	case upgraded > 0:
		w.Add("upgrade_unfinished", api.Notice, "", "Upgrade the other nodes, or take these back, one at a time.",
			"%d of the %d nodes could run a newer format than the cluster's, which is %d.", upgraded, len(c.Nodes), c.Format)
	}
}

func (w *Warnings) clocks(c *api.Cluster) {
	var wrong []string
	var worst time.Duration
	for _, n := range c.Nodes {
		if ahead := n.ClockAhead.Duration(); ahead.Abs() > unit.StepTolerance {
			wrong = append(wrong, n.Name)
			worst = max(worst, ahead.Abs())
		}
	}
	if len(wrong) > 0 {
		w.Add("clock_wrong", api.Degraded, "", "Check NTP on those machines. Cluster time does not follow them unless the meter does, or an hour passes without it.",
			"The clocks of %s are up to %v from cluster time.", strings.Join(wrong, ", "), worst.Round(time.Second))
	}
	if stepped := c.Clock.Stepped.Duration(); stepped != 0 {
		w.Add("time_stepped", api.Degraded, "", "Check NTP on every node. If the new time is right, this ends when the meter posts, or in an hour.",
			"Cluster time has leapt by %v, and no meter confirms it.", stepped.Round(time.Second))
	}
	if ahead := c.Clock.MeterAhead; ahead != nil && ahead.Duration().Abs() > unit.MeterTolerance {
		w.Add("meter_clock_differs", api.Degraded, "", "Find which is wrong, and set it. If it was the meter, replace its recording with prearm meter import --replace. "+
			"Blocks go by the lesser of the two times' contracts until an hour after the meter's last post, or a replacement with --forged.",
			"The reference meter's clock is %v ahead of cluster time.", ahead.Duration().Round(time.Second))
	}
}
