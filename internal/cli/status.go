package cli

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/sys/command"
	"prearm/protocol/admission"
	"prearm/protocol/unit"
)

type clusterStatus struct {
	Cluster  api.Cluster  `json:"cluster"`
	Capacity api.Capacity `json:"capacity,omitzero"`
}

func statusCommand() *cobra.Command {
	var check bool
	cmd := remote(&cobra.Command{
		Use:   "status",
		Short: "Show the reserve, the nodes, and what needs doing",
		Long: `Show the reserve, the nodes, and what needs doing. Any one node can answer, with or without a quorum.
One that has restarted shows a token no reserve until it has caught up.`,
	}, func(s session, _ []string) error {
		var status clusterStatus
		var calls errgroup.Group
		calls.Go(func() (err error) { status.Cluster, err = s.Cluster(s.ctx); return err })
		var unread error
		calls.Go(func() error { status.Capacity, unread = s.Capacity(s.ctx); return nil })
		var alarms []api.Alarm
		calls.Go(func() error { alarms, _ = s.Alarms(s.ctx); return nil }) // a node that waits has none
		if err := calls.Wait(); err != nil {
			return err
		}
		escalate(status.Cluster.Warnings, alarms)
		escalate(status.Capacity.Warnings, alarms)
		if unread != nil && !slices.ContainsFunc(status.Cluster.Warnings, func(w api.Warning) bool { return w.Code == "node_waiting" }) {
			return unread
		}
		if err := s.show(status, status.print); err != nil {
			return err
		}
		if i := slices.IndexFunc(status.warnings(), func(w api.Warning) bool { return w.Severity != api.Notice }); check && i >= 0 {
			return command.Broken(fmt.Errorf("not healthy: %s", status.warnings()[i].Code))
		}
		return nil
	})
	// --check lets a monitor act on the exit status. It is off so that a status which was read is a success. Turn it on in
	// scripts. See journal/alarms.md.
	cmd.Flags().BoolVar(&check, "check", false, "exit with status 1 if there is anything worse than a notice")
	return cmd
}

func (s clusterStatus) warnings() []api.Warning {
	return slices.Concat(s.Cluster.Warnings, s.Capacity.Warnings)
}

func (s clusterStatus) print(t table) {
	c, fleet := s.Cluster, s.Capacity.Fleet
	spare := fmt.Sprintf("nodes to spare: %d", c.CanLose)
	if c.CanLose < 0 {
		spare = "NO QUORUM in some groups"
	}
	t.line("%s at %s, as node %s sees it; format %d", c.Name, when(c.Time), s.nodeName(c.Node), c.Format)
	if len(s.Capacity.Regions) == 0 {
		t.line("The reserve is not known; %s", spare)
	} else {
		var earlier string
		if fleet.ArmedEarlier > 0 {
			earlier = fmt.Sprintf(", and %s MW still for earlier terms", megawatts(fleet.ArmedEarlier))
		}
		t.line("%s MW armed of %s MW sold (%v)%s; %s\n", megawatts(fleet.Armed), megawatts(fleet.Sold()), productsSold(s.Capacity.Product, s.Capacity.Regions), earlier, spare)
		t.row("REGION", "SHARE MW", "ARMED", "CEILING", "LENT", "BORROWED", "DEVICES", "ON FALLBACK", "PENDING")
		for _, r := range s.Capacity.Regions {
			if r.StoodDown {
				r.Name += " (stood down)"
			}
			printReserve(t, r.Name, r.Reserve)
		}
		printReserve(t, "all", fleet)
		for _, r := range s.Capacity.Regions {
			if slow := r.Pool().Slow(); slow.Homes > 0 && !admission.TakesSlow(r.Product) {
				t.line("In %s, %d batteries that offer %s MW are too slow for %v, and get no share of it.", r.Name, slow.Homes, megawatts(slow.Offered), r.Product)
			}
		}
	}

	if s.Capacity.Continuous != nil {
		printContinuous(t, s.Capacity.Continuous)
	}

	t.line("")
	t.row("NODE", "API", "STATE", "SEATS", "CAUGHT UP", "LEADS", "HOMES", "PACKETS/S", "NEWEST FORMAT")
	for _, n := range c.Nodes {
		s.printNode(t, n)
	}
	if c.ExpectedStorm > 0 {
		t.line("A storm is expected to keep the nodes busy for %.1f s.", c.ExpectedStorm)
	}
	s.printZones(t)
	if waits := s.waits(); len(waits) > 0 {
		t.line("\n%s", strings.Join(waits, "\n"))
	}
	s.printWarnings(t)
}

func megawatts(w unit.Watts) string { return fmt.Sprintf("%.3f", w.MW()) }

func printReserve(t table, name string, r api.Reserve) {
	share := megawatts(r.Sold())
	if r.ShareLimit != r.Share && r.StoodDownSales == 0 {
		share = megawatts(r.ShareLimit) + " -> " + share
	}
	lent, borrowed := megawatts(r.Lent), megawatts(r.Borrowed)
	if r.LoansUnknown || r.LoansAtMost {
		lent, borrowed = "?", "?"
	}
	if r.Unknown == 0 {
		t.row(name, share, megawatts(r.Armed), megawatts(r.Ceiling), lent, borrowed,
			r.Devices.Enrolled, r.Devices.Fallback, r.Devices.Pending)
		return
	}
	note := fmt.Sprintf("unheard shards: %d", r.Unknown)
	if old := r.LastKnown; old != nil {
		note += fmt.Sprintf("; %s MW armed %.0f s ago", megawatts(old.Armed), old.Age)
	}
	t.row(name, share, megawatts(r.Armed)+"+?", "?", lent, borrowed, "?", "?", "? ("+note+")")
}

func (s clusterStatus) printNode(t table, n api.Node) {
	var seats, caughtUp, leads int
	for _, g := range s.Cluster.Groups {
		for _, seat := range g.Seats {
			if seat.Node != n.ID {
				continue
			}
			seats++
			if seat.State == api.SeatLeading || seat.State == api.SeatFollowing {
				caughtUp++
			}
		}
		if g.Leader != nil && *g.Leader == n.ID {
			leads++
		}
	}
	homes, packets := fmt.Sprintf("%.1f%%", 100*n.HomesPart), "?"
	if n.PacketsPerSecond > 0 {
		packets = fmt.Sprint(n.PacketsPerSecond)
	}
	switch {
	case !n.Reachable:
		t.row(n.Name, n.API, "unreachable", seats, "?", "?", homes, packets, "?")
	case !n.Answered():
		t.row(n.Name, n.API, "congested", seats, "?", "?", homes, packets, "?")
	case n.Slow != "":
		t.row(n.Name, n.API, "slow", seats, caughtUp, leads, homes, packets, n.NewestFormat)
	case n.Draining:
		t.row(n.Name, n.API, "draining", seats, caughtUp, leads, homes, packets, n.NewestFormat)
	default:
		t.row(n.Name, n.API, "up", seats, caughtUp, leads, homes, packets, n.NewestFormat)
	}
}

func (s clusterStatus) printZones(t table) {
	if len(s.Cluster.Zones) == 0 {
		return
	}
	t.line("")
	t.row("ZONE", "NODES", "ITS LOSS WOULD STOP")
	for _, z := range s.Cluster.Zones {
		var names []string
		for _, id := range z.Nodes {
			names = append(names, s.nodeName(id))
		}
		t.row(z.Label(), strings.Join(names, ", "), z.Stops())
	}
}

func (s clusterStatus) nodeName(id int) string {
	if i := slices.IndexFunc(s.Cluster.Nodes, func(n api.Node) bool { return n.ID == id }); i >= 0 {
		return s.Cluster.Nodes[i].Name
	}
	return fmt.Sprint("#", id)
}

// waits says who waits for whom: one line for all of a node's seats that wait alike.
func (s clusterStatus) waits() []string {
	groups := map[string][]string{}
	for _, g := range s.Cluster.Groups {
		for _, seat := range g.Seats {
			if seat.Waiting == "" {
				continue
			}
			line := s.nodeName(seat.Node) + " waits"
			for i, id := range seat.WaitingFor {
				line += []string{" for ", ", "}[min(i, 1)] + s.nodeName(id)
			}
			line += ": " + seat.Waiting
			groups[line] = append(groups[line], topology.GroupID(g.ID).String())
		}
	}
	lines := slices.Sorted(maps.Keys(groups))
	for i, line := range lines {
		names := groups[line]
		if len(names) > 3 {
			names = append(names[:2], fmt.Sprintf("%d more", len(names)-2))
		}
		lines[i] = fmt.Sprintf("%s (%s)", line, strings.Join(names, ", "))
	}
	return lines
}

// printWarnings gives a remedy once for all the warnings that share it.
func (s clusterStatus) printWarnings(t table) {
	for left := s.warnings(); len(left) > 0; {
		remedy := left[0].Remedy
		t.line("")
		left = slices.DeleteFunc(left, func(w api.Warning) bool {
			if w.Remedy == remedy {
				t.line("%s: %s [%s]", w.Severity, w.Message, w.Code)
			}
			return w.Remedy == remedy
		})
		t.line("  To do: %s", remedy)
	}
}
