package apiserver

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"prearm/api"
	"prearm/api/topology"
)

const (
	// coveredPercent is how much of a share must be armed for the contract to count as met.
	coveredPercent = 97
	// fallbackPercent is how many of a region's devices may be without a plan before there is a
	// warning. Fewer is normal churn.
	fallbackPercent = 5
	// overduePercent is how much of a region's ceiling may be with overdue devices before there is a warning.
	overduePercent = 20
	// meterSilence is how old the meter's newest reading may be before there is a warning.
	meterSilence = 30 * time.Second
)

type warnings []api.Warning

func (w *warnings) add(code, severity, region, remedy, format string, args ...any) {
	*w = append(*w, api.Warning{Code: code, Severity: severity, Region: region, Message: fmt.Sprintf(format, args...), Remedy: remedy})
}

func (w warnings) worstFirst() []api.Warning {
	order := []string{api.Critical, api.Degraded, api.Notice}
	slices.SortStableFunc(w, func(a, b api.Warning) int {
		return cmp.Compare(slices.Index(order, a.Severity), slices.Index(order, b.Severity))
	})
	return w
}

func reserveWarnings(c *api.Capacity, readings []reading, lease time.Duration) []api.Warning {
	w := warnings{}
	if f := c.Fleet; f.Armed < f.Share.Percent(coveredPercent) {
		w.add("contract_short", api.Critical, "",
			"The regions' warnings give the cause. If it will last, lower the contract and tell the buyer.",
			"%.2f MW is surely armed, of %.2f MW sold.", f.Armed.MW(), f.Share.MW())
	}
	for _, r := range c.Regions {
		w.region(r)
	}
	w.suspects(c.Fleet.Devices, readings)
	if c.Change != nil {
		severity, remedy := api.Notice, "Nothing: shares grow once every shard has shrunk."
		if c.Time.Sub(c.Change.Since) > 2*lease {
			severity = api.Degraded
			remedy = "Bring back those shards or their devices, or wait for their responses to end. Until then, shares grow only by what those responses leave."
		}
		w.add("contract_changing", severity, "", remedy, "The contract is changing, and waits for shards %v.", c.Change.Waiting)
	}
	if slices.ContainsFunc(c.Shards, func(s api.ShardReading) bool { return s.Learning }) {
		w.restored(c.RelearningUntil, readings)
	}
	return w.worstFirst()
}

// restored names the shards that have not relearnt their plans, since any one of them holds the whole fleet.
func (w *warnings) restored(until time.Time, readings []reading) {
	message := "The cluster was restored, accepted a loss or outvoted a shard's leader, and raises no share until it has relearned its devices' plans."
	if !until.IsZero() {
		message += " Forgotten plans may last until " + until.UTC().Format(time.RFC3339) + "."
	}
	var waiting []string
	for i := range readings {
		if r := &readings[i]; !r.heard || r.Learning && !r.Shrunk {
			waiting = append(waiting, fmt.Sprintf("%d (%s)", r.Shard, r.region))
		}
	}
	if len(waiting) > 0 {
		message += " It waits for shards " + strings.Join(waiting, ", ") + "."
	}
	w.add("restored", api.Notice, "",
		"Nothing: shares rise once forgotten plans have ended, and the grid is calm. Bring back any shard that is not heard.",
		"%s", message)
}

// region gives the first cause that explains a region's state.
func (w *warnings) region(r api.Region) {
	short := r.Armed < r.Ordered.Percent(coveredPercent)
	switch d := r.Devices; {
	case r.Unknown > 0:
		w.add("region_unheard", api.Critical, r.Name,
			"See which nodes are down in prearm status, and start them. Its devices keep their plans for one lease, then fall back.",
			"%d of the shards of %s did not answer, so what they have armed counts as nothing.", r.Unknown, r.Name)
	case d.Enrolled == 0 && r.Share > 0:
		w.add("region_empty", api.Degraded, r.Name, "Enrol its devices with prearm device enroll.", "%s has no devices.", r.Name)
	case r.Silent > 0:
		w.add("region_silent", api.Critical, r.Name,
			"Check the region's network and power. Other regions take on its share as its leases end, as far as their cover_percent allows.",
			"%d of the shards of %s have stopped hearing their devices, or are not heard by them.", r.Silent, r.Name)
	case d.Fallback*100 > d.Enrolled*fallbackPercent:
		w.add("devices_on_fallback", api.Degraded, r.Name,
			"Check that the region's devices have power, and can reach the nodes' gateways over UDP.",
			"%d of the %d devices in %s may have no plan, and would use their fallback.", d.Fallback, d.Enrolled, r.Name)
	case r.Overdue > r.Ceiling.Percent(overduePercent):
		w.add("devices_overdue", api.Degraded, r.Name, "Check the region's network and power.",
			"%.2f MW in %s is with devices that have missed two check-ins. If they have lost power, it is not there.", r.Overdue.MW(), r.Name)
	case short && r.Offered < r.Ordered:
		w.add("region_exhausted", api.Degraded, r.Name, "Wait for its devices to charge, enrol more, or lower its share.",
			"The devices in %s can deliver %.2f MW, of a share of %.2f MW.", r.Name, r.Offered.MW(), r.Ordered.MW())
	case short:
		w.add("region_arming", api.Notice, r.Name, "Nothing, unless it outlasts a lease: devices take up shares as they check in.",
			"%s has armed %.2f MW of %.2f MW, and has power to spare.", r.Name, r.Armed.MW(), r.Ordered.MW())
	}
	if r.Lent > 0 {
		w.add("region_covered", api.Notice, r.Name, "Nothing: it takes its share back when it can fill it.",
			"Other regions have taken on %.2f MW of the share of %s.", r.Lent.MW(), r.Name)
	}
}

func clusterWarnings(c *api.Cluster) []api.Warning {
	w := warnings{}
	versions := map[string]bool{}
	for _, n := range c.Nodes {
		if n.Reachable {
			versions[n.Version] = true
			continue
		}
		w.add("node_unreachable", api.Degraded, "", "Start it or mend its network. If the machine is gone for good, use prearm cluster replace.",
			"Node %s does not answer.", n.Name)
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
		w.add("no_leader", api.Critical, "", "Start the nodes that are down, and those that prearm status says are waited for. If one cannot start, see prearm cluster decide.",
			"Groups %v have no leader that this node can reach. They grant no plans and save no reports.", leaderless)
	case c.CanLose <= 0:
		w.add("no_spare_node", api.Critical, "", "Bring a node back before stopping another.", "Losing one more node would stop a group.")
	}
	w.restarts(c)
	w.zones(c)
	w.upgrade(c)
	if len(behind) > 0 {
		w.add("catching_up", api.Notice, "", "Stop no other node until it is over. If it lasts, prearm status says who waits for whom.",
			"Groups %v have a seat that has not caught up.", behind)
	}
	if slices.ContainsFunc(c.Groups, func(g api.Group) bool {
		return slices.ContainsFunc(g.Seats, func(s api.Seat) bool { return s.Node == int(topology.Nobody) })
	}) {
		w.add("seats_moving", api.Notice, "", "Nothing, unless it lasts: then a new node is waiting to be started.", "Seats are moving between nodes.")
	}
	if len(versions) > 1 {
		w.add("mixed_versions", api.Notice, "", "Finish the upgrade, one node at a time.", "The nodes run %d different versions.", len(versions))
	}
	return w.worstFirst()
}

// meterWarnings warns if a dip now would not become an event.
func (s *Server) meterWarnings(ctx context.Context, c *api.Cluster) (w warnings) {
	if c.Groups[topology.Fleet].Leader == nil {
		return nil // no meter can post, and no_leader gives the remedy
	}
	ctx, cancel := context.WithTimeout(ctx, summaryTimeout)
	defer cancel()
	meter, err := s.cfg.Fleet.MeterState(ctx)
	if meter.HoldsRefused {
		w.add("meter_dip_refused", api.Degraded, "", "Look in refused/ in the meter's state folder. Check each recording's times, give it to prearm meter import, and delete it.",
			"The reference meter holds a dip that could not be dated, so it may have no event.")
	}
	switch {
	case err != nil:
		w.add("meter_unknown", api.Degraded, "", "Ask again, or ask another node.", "This node could not learn whether the reference meter posts: %v.", err)
	case s.now().Sub(meter.Newest) <= meterSilence:
	case meter.ImportsOnly:
		w.add("meter_silent", api.Notice, "", "Import a recording of every dip. If there is a live meter, start it, and run prearm clock trust meter.",
			"The cluster has been told that there is no live meter, so it records no event by itself.")
	default:
		w.add("meter_silent", api.Degraded, "", "Start prearm-agent meter, and fill the gap with prearm meter import. If you only import recordings, say so with prearm clock trust wall.",
			"The reference meter has no reading from the last %v, so no event is being recorded.", meterSilence)
	}
	return w
}
